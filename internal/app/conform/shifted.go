package conform

import (
	"context"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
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

func (s shifted) raise(want ranges.Want) ranges.Want {
	if want.Height += s.base; want.Since != 0 {
		want.Since += s.base
	}
	return want
}

func (s shifted) ExportRange(ctx context.Context, want ranges.Want) (protocol.RangeData, error) {
	return s.Application.ExportRange(ctx, s.raise(want))
}

func (s shifted) HeldRanges(ctx context.Context) (protocol.Held, error) {
	held, err := s.Application.HeldRanges(ctx)
	held.Height = s.lower(held.Height)
	for i := range held.Ranges {
		held.Ranges[i].Value = s.lower(held.Ranges[i].Value)
	}
	return held, err
}

func (s shifted) ImportRange(ctx context.Context, want ranges.Want, root format.Hash, data []byte) (bool, error) {
	return s.Application.ImportRange(ctx, s.raise(want), root, data)
}

func (s shifted) CommitRanges(ctx context.Context, height format.Height, root format.Hash) error {
	return s.Application.CommitRanges(ctx, s.base+height, root)
}
