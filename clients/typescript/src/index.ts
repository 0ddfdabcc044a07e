// The guide is docs/use/guide-typescript.md.
export { Client, type Config, type HistoryOptions, type ReadOptions, type Revoking, type SubmitOptions, type Timeline } from "./client.js";
export { Forged, Forked, Lapsed, Malformed, OtherPayment, Refused, Unanswered, Unpaid, Unsettled, UpgradeNeeded } from "./errors.js";
export { hex, textOf } from "./format/bytes.js";
export { type Charter, type Genesis, parseGenesis, type Validator } from "./format/genesis.js";
export type { Marks, Outcome, Output } from "./format/results.js";
export { type Body, decodeTransaction, Feed, type Leg, leg, type Party, Policy, showLeg, type SignedTransaction } from "./format/transaction.js";
export { Address, type Call, decodeCall, decodeValues, encodeCall, parseCall, showCall, showValue, type Value } from "./format/values.js";
export type { Page } from "./net/histories.js";
export type { Endpoint } from "./net/node.js";
export type { Payment } from "./net/payments.js";
export type { Limits } from "./net/router.js";
export type { Activity } from "./net/watch.js";
export { type Application, application, type Query, query, type Row, row, type Schema } from "./schema.js";
export { actingFor, Key, type Once, Proposal, type Signer, type Terms, type Transaction } from "./signing.js";
export type { Certificate } from "./verify/certificate.js";
export { cursorOf, type Entry, type Subject } from "./verify/history.js";
export type { Megablock, Purse, Settled } from "./verify/megablock.js";
export type { Receipt } from "./verify/verifier.js";
