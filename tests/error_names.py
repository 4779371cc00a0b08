"""How recorded histories name an error."""

import coppice


def reason_name(error: BaseException) -> str:
    """One name for each of the API's reasons, whatever a subclass adds to it."""
    return "NotFound" if isinstance(error, coppice.NotFound) else type(error).__name__
