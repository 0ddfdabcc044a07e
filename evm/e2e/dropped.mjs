// Waits with ethers for a payment that the gateway $A drops for lack of funds. It exits with 0 if it can catch that.
import { setTimeout as sleep } from "node:timers/promises";
import * as ethers from "ethers";

const provider = new ethers.JsonRpcProvider(process.env.A, undefined, { pollingInterval: 100 });
const wallet = ethers.Wallet.fromPhrase("test test test test test test test test test test test junk", provider);
const pay = (nonce) => wallet.sendTransaction({ to: "0x" + "11".repeat(20), value: ethers.parseEther("60"), gasLimit: 21_000, nonce });

const second = await pay(1);
const ended = second.wait().then(() => 2, () => 0);
while ((await provider.listenerCount(second.hash)) === 0) await sleep(10);
await pay(0);
process.exit(await ended);
