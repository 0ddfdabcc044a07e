// Past validators can certify anything at their own heights, so under charter format 4 such a height needs a proof.
import { create } from "@bufbuild/protobuf";
import { Forged, Malformed, proven, Refused } from "../errors.js";
import { equal } from "../format/bytes.js";
import { ErrorCode, ErrorSchema } from "../gen/megablock/api/v1/error_pb.js";
import { type Certificate, heightOf } from "../verify/certificate.js";
import { anchorCharter, coversEarlier, decodeHeightProof, type Leaf, leafHash, verifyHeightProof } from "../verify/heights.js";
import { callMs, type Chain } from "./chain.js";
import { explain, type Node } from "./node.js";
import { NotYet } from "./router.js";
import { after } from "./timers.js";

/** How long the node that gave the last proof has, before all others are asked too. */
const hedgeMs = 150;

export class Past {
  #favourite?: Node;

  constructor(private readonly chain: Chain) {}

  /** Rejects unless some node proves that today's chain has what a certificate says of its height. */
  async prove(certificate: Certificate): Promise<void> {
    const { height } = certificate;
    const leaf = await this.#seek(height);
    proven(equal(leafHash(leaf), leafHash(certificate)), `past validators have certified a megablock at height ${height} that today's chain does not have`);
  }

  async #seek(height: number): Promise<Leaf> {
    const [{ router }, favourite, over] = [this.chain, this.#favourite, new AbortController()];
    const first = favourite && this.#ask(favourite, height, over.signal);
    let cancelHedge = () => {};
    const widened = first && new Promise<void>((resolve) => {
      cancelHedge = after(hedgeMs, resolve);
      first.catch(() => resolve());
    });
    try {
      return await Promise.any(router.nodes.map(async (node) => (first && node === favourite ? first : (await widened, this.#ask(node, height, over.signal)))));
    } catch (error) {
      const lacks = (failure: unknown) => failure instanceof Forged || failure instanceof Malformed || (failure instanceof Refused && router.blamesRequest(failure));
      const failure = (error as AggregateError).errors.map(explain).find((failure) => !lacks(failure));
      // The node that showed the certificate must not be blamed for another's failure.
      throw failure ? new NotYet(`only past validators certify height ${height}, and a node that may prove it has failed: ${String(failure)}`) : this.#unproven(height);
    } finally {
      cancelHedge();
      over.abort("the search is over");
    }
  }

  async #ask(node: Node, height: number, signal: AbortSignal): Promise<Leaf> {
    const { chain, chain: { verifier } } = this;
    const reply = await node.api.getHeightProof({ height: BigInt(height), minHeight: BigInt(verifier.charterAt(verifier.height).start) }, { timeoutMs: callMs, signal });
    const proof = decodeHeightProof(reply.proof);
    const anchor = await chain.signed(node, heightOf(proof.anchor), proof.anchor);
    if (anchorCharter(proof, verifier.charters) < 0) await chain.follow(node);
    proven(proof.leaf.height === height && !verifier.isDated(anchor), `the proof is not of height ${height}, or today's validators have not signed its anchor`);
    verifyHeightProof(proof, anchor, verifier.charters);
    this.#favourite = node;
    return proof.leaf;
  }

  #unproven(height: number): Refused {
    const { verifier } = this.chain;
    const remedy = height < verifier.firstInTree && !coversEarlier(verifier.newest, height)
      ? "the council has yet to name the root of the heights before format 4: see 'megablock amend earlier-heights'"
      : "name an archive that has it and the heights since";
    return new Refused(create(ErrorSchema, { code: ErrorCode.PRUNED, message: `only past validators certify height ${height}, and no endpoint proves it: ${remedy}` }));
  }
}
