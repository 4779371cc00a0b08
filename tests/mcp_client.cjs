// The official SDK's client, connected to the command in this script's arguments. Each line of
// input is [method, ...arguments], and each line of output is what that method gave.

const { Client } = require("@modelcontextprotocol/sdk/client/index.js");
const { StdioClientTransport } = require("@modelcontextprotocol/sdk/client/stdio.js");
const readline = require("node:readline");

const PATIENT = { timeout: 3600e3 };

async function main(command, ...args) {
  const client = new Client({ name: "test", version: "1" });
  client.onerror = (error) => {
    console.error(error);
    process.exit(1);
  };
  await client.connect(new StdioClientTransport({ command, args }), PATIENT);
  const call = (name, args) => client.callTool({ name, arguments: args }, undefined, PATIENT);
  const methods = {
    about: async () => ({ ...client.getServerVersion(), instructions: client.getInstructions() }),
    ping: () => client.ping(PATIENT),
    list: () => client.listTools(undefined, PATIENT),
    call,
    together: (...calls) => Promise.all(calls.map((each) => call(...each))),
  };
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [method, ...rest] = JSON.parse(line);
    const refused = (error) => ({ refused: error.code, message: error.message });
    console.log(JSON.stringify(await methods[method](...rest).catch(refused)));
  }
  await client.close();
}

main(...process.argv.slice(2));
