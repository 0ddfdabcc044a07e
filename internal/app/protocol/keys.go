package protocol

import (
	"bytes"
	"context"

	pb "tidewater.example/megablock/proto/megablock/application/v1"
)

// ReadKeys answers a query of many keys by reading one after another, until the response is full.
func ReadKeys(keys [][]byte, read func(key []byte) (Read, error)) (QueryResponse, error) {
	reads, size := make([]Read, 0, len(keys)), 0
	for ; len(keys) > 0 && size < FullReadBytes; keys = keys[1:] {
		r, err := read(keys[0])
		if err != nil {
			return QueryResponse{}, err
		}
		reads, size = append(reads, r), size+len(r.Key)+len(r.Value)+len(r.Proof)
	}
	return QueryResponse{Reads: reads}, nil
}

func (c *Client) queryKeys(ctx context.Context, q QueryRequest) (QueryResponse, error) {
	if info := c.info.Load(); info == nil || !info.ManyKeys {
		return ReadKeys(q.Keys, func(key []byte) (Read, error) {
			answer, err := c.Query(ctx, QueryRequest{Height: q.Height, Time: q.Time, Key: key, Prove: q.Prove})
			if len(answer.Reads) > 0 {
				return answer.Reads[0], err
			}
			return Read{Key: key, Value: answer.Value}, err
		})
	}
	var r pb.QueryResponse
	if err := c.call(ctx, "Query", &pb.QueryRequest{Height: uint64(q.Height), Time: q.Time, Keys: q.Keys, Prove: q.Prove}, &r, maxAnswerBytes); err != nil {
		return QueryResponse{}, err
	}
	if len(r.Reads) == 0 || len(r.Reads) > len(q.Keys) {
		return QueryResponse{}, badReply("%d reads of %d keys", len(r.Reads), len(q.Keys))
	}
	reads := make([]Read, len(r.Reads))
	for i, read := range r.Reads {
		if !bytes.Equal(read.Key, q.Keys[i]) {
			return QueryResponse{}, badReply("a read of something else")
		}
		reads[i] = Read{read.Key, nilIfEmpty(read.Value), read.Proof}
	}
	return QueryResponse{Reads: reads}, nil
}
