package conform

import (
	"context"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// A shifted application has its heights counted from a base, up to which its program lacks the rules.
type shifted struct {
	protocol.Application
	base format.Height
}

// shift takes a new copy over the heights that only an earlier program could run, as if they had been empty.
func (i *instance) shift() {
	info := i.info()
	if info.RulesFrom <= 1 {
		return
	}
	base := info.RulesFrom - 1
	if info.Height < base {
		i.commit(info.Version, base)
	}
	i.app = shifted{i.app, base}
}

func (s shifted) lower(height format.Height) format.Height { return max(height, s.base) - s.base }

func (s shifted) Info(ctx context.Context) (protocol.Info, error) {
	info, err := s.Application.Info(ctx)
	info.Height, info.Durable, info.Oldest = s.lower(info.Height), s.lower(info.Durable), s.lower(info.Oldest)
	return info, err
}

func (s shifted) Execute(ctx context.Context, request protocol.ExecuteRequest) (protocol.ExecuteResponse, error) {
	request.Height += s.base
	return s.Application.Execute(ctx, request)
}

func (s shifted) Commit(ctx context.Context, version protocol.Version, height format.Height) (format.Height, error) {
	durable, err := s.Application.Commit(ctx, version, s.base+height)
	return s.lower(durable), err
}

func (s shifted) Query(ctx context.Context, request protocol.QueryRequest) (protocol.QueryResponse, error) {
	request.Height += s.base
	return s.Application.Query(ctx, request)
}

func (s shifted) Export(ctx context.Context, height format.Height, index, importer int) (protocol.Chunk, error) {
	return s.Application.Export(ctx, s.base+height, index, importer)
}

func (s shifted) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	return s.Application.Import(ctx, s.base+height, root, chunk)
}

func (s shifted) Writes(ctx context.Context, from, to format.Height, page int) ([]byte, error) {
	return s.Application.Writes(ctx, s.base+from, s.base+to, page)
}
