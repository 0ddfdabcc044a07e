// A transport that bounds the memory which a node's reply can take. A limit on bytes is not enough, since two
// of them make an empty member of a list, which takes hundreds once decoded. So each message is weighed first.
import { type DescField, type DescMessage, type DescMethod, ScalarType } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { Code, ConnectError, type Interceptor, type Transport } from "@connectrpc/connect";
import { encodeEnvelope, readAllBytes, transformSplitEnvelope, type UniversalClientFn, type UniversalClientResponse } from "@connectrpc/connect/protocol";
import { createTransport } from "@connectrpc/connect/protocol-connect";
import { NodeService } from "../gen/megablock/api/v1/api_pb.js";

// The Go client has the same figures, which leave room for the densest honest replies.
const weights = { message: 128, bytes: 24, number: 8 };
const slack = 16 << 20;
const errorBytes = 64 << 10;

export function transport(http: UniversalClientFn, baseUrl: string, interceptors: Interceptor[], maxBytes: number, hear?: (method: DescMethod, bytes: number) => void): Transport {
  return createTransport({
    async httpClient(request) {
      const method = NodeService.methods.find(({ name }) => request.url.endsWith(`/${name}`));
      if (!method) throw new ConnectError(`a node has no ${request.url}`, Code.Unimplemented);
      const response = await http(request);
      const body = (async function* () {
        for await (const chunk of response.body) yield (hear?.(method, chunk.length), chunk);
      })();
      return { ...response, body: weighed({ ...response, body }, method, maxBytes) };
    },
    baseUrl,
    interceptors,
    useBinaryFormat: true,
    binaryOptions: { readUnknownFields: false },
    acceptCompression: [],
    sendCompression: null,
    compressMinBytes: 0,
    readMaxBytes: maxBytes,
    writeMaxBytes: Infinity,
  });
}

async function* weighed({ status, body }: UniversalClientResponse, method: DescMethod, maxBytes: number): AsyncIterable<Uint8Array> {
  const check = (bytes: Uint8Array, isMessage: boolean) => {
    if (isMessage ? weigh(bytes, method.output) > bytes.length + slack : bytes.length > errorBytes) {
      throw new ConnectError("the reply would take too much memory", Code.Internal);
    }
    return bytes;
  };
  if (method.methodKind === "unary") {
    yield check(await readAllBytes(body, maxBytes), status === 200);
    return;
  }
  for await (const { flags, data } of transformSplitEnvelope(maxBytes)(body)) yield encodeEnvelope(flags, check(data, flags === 0));
}

/** It recurses only as deep as the schema, in which no message contains itself. */
function weigh(bytes: Uint8Array, schema: DescMessage): number {
  let weight = 0;
  for (const reader = new BinaryReader(bytes); reader.pos < reader.len; ) {
    const [number, wire] = reader.tag();
    const field = schema.fields.find((f) => f.number === number);
    const list = field?.fieldKind === "list";
    // The decoder goes by the schema and not by the wire type, so it would read such a field otherwise than we do.
    if (field ? wire !== wireType(field) && !(list && wire === WireType.LengthDelimited) : wire === WireType.StartGroup) {
      throw new ConnectError(`field ${number} of ${schema.name} has wire type ${wire}`, Code.Internal);
    }
    const content = wire === WireType.LengthDelimited ? reader.bytes() : reader.skip(wire);
    if (field?.message) weight += weights.message + weigh(content, field.message);
    else if (list) weight += wireType(field) === WireType.LengthDelimited ? weights.bytes : weights.number * content.length;
  }
  return weight;
}

function wireType({ message, scalar }: DescField): WireType {
  const among = (...types: ScalarType[]) => scalar !== undefined && types.includes(scalar);
  if (message || among(ScalarType.STRING, ScalarType.BYTES)) return WireType.LengthDelimited;
  if (among(ScalarType.DOUBLE, ScalarType.FIXED64, ScalarType.SFIXED64)) return WireType.Bit64;
  return among(ScalarType.FLOAT, ScalarType.FIXED32, ScalarType.SFIXED32) ? WireType.Bit32 : WireType.Varint;
}
