"""`coppice mcp`: a Model Context Protocol server, through which a model can use a fleet."""
