package protocol

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	pb "tidewater.example/megablock/proto/megablock/application/v1"
)

// maxCalls bounds the calls in progress on a connection. The node's own bounds
// on queries keep it far below this, so that an Execute never queues behind them.
const maxCalls = 4096

// Serve answers calls with app until ctx ends, and then returns nil. It closes
// the listener, and cancels the calls in progress and waits for them.
func Serve(ctx context.Context, listener *Listener, app Application) error {
	ctx, stop := context.WithCancel(ctx)
	direct := &directServer{TransportCredentials: listener.creds, ctx: ctx, handlers: map[string]grpc.MethodHandler{}}
	defer direct.serving.Wait()
	defer stop()
	direct.serving.Go(func() {
		for wait.Sleep(ctx, monitorEvery) { // The monitor sleeps until the next timer.
			continue
		}
	})
	grpcServer := grpc.NewServer(
		grpc.Creds(direct),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxCalls),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(bufferBytes),
		grpc.WriteBufferSize(bufferBytes),
		grpc.NumStreamWorkers(2), // They keep their grown stacks. Further calls get new goroutines.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * pingAfter, Timeout: pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingAfter / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	)
	s := server{app}
	service := &grpc.ServiceDesc{
		ServiceName: serviceName,
		Methods: []grpc.MethodDesc{
			method("Info", s.info),
			method("Describe", s.describe),
			method("Execute", s.execute),
			method("Expect", s.expect),
			method("Seal", s.seal),
			method("Commit", s.commit),
			method("Query", s.query),
			method("Export", s.export),
			method("Import", s.importChunk),
			method("ExportRange", s.exportRange),
			method("HeldRanges", s.heldRanges),
			method("ImportRange", s.importRange),
			method("CommitRanges", s.commitRanges),
		},
	}
	for _, m := range service.Methods {
		direct.handlers[m.MethodName] = m.Handler
	}
	grpcServer.RegisterService(service, nil)
	defer grpcServer.Stop()
	defer context.AfterFunc(ctx, grpcServer.Stop)()
	if err := grpcServer.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func method[Request, Response any](name string, handle func(context.Context, *Request) (*Response, error)) grpc.MethodDesc {
	return grpc.MethodDesc{
		MethodName: name,
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := new(Request)
			if err := decode(request); err != nil {
				return nil, err
			}
			response, err := handle(ctx, request)
			if err != nil {
				return nil, toStatus(err)
			}
			return response, nil
		},
	}
}

// A server converts between messages and an Application's arguments.
type server struct{ app Application }

func (s server) info(ctx context.Context, _ *pb.InfoRequest) (*pb.InfoResponse, error) {
	_ = grpc.SetTrailer(ctx, metadata.Pairs(directTrailer, "1"))
	info, err := s.app.Info(ctx)
	var described []byte
	if info.Schema != (format.Hash{}) {
		described = info.Schema[:]
	}
	return &pb.InfoResponse{
		Name: info.Name, Release: info.Release, Context: info.Context, Flat: info.Flat, Joins: info.Joins,
		Bundles: info.Bundles, Proofs: info.Proofs, Snapshots: info.Snapshots, ManyKeys: info.ManyKeys, Ranges: info.Ranges,
		Version: uint64(info.Version), Height: uint64(info.Height), Root: info.Root[:],
		DurableHeight: uint64(info.Durable), OldestHeight: uint64(info.Oldest),
		RulesFrom: uint64(info.RulesFrom), UncheckedChunks: info.UncheckedChunks, NeedsSnapshot: info.NeedsSnapshot,
		OldestRules: info.OldestRules, NewestRules: info.NewestRules, Schema: described,
		StateBytes: info.Usage.Bytes, StateLimitBytes: info.Usage.Limit,
	}, err
}

func (s server) describe(ctx context.Context, r *pb.DescribeRequest) (*pb.DescribeResponse, error) {
	described, err := s.app.Describe(ctx, r.Rules)
	return &pb.DescribeResponse{Schema: string(described)}, err
}

func (s server) execute(ctx context.Context, r *ExecuteRequest) (*ExecuteResponse, error) {
	response, err := s.app.Execute(ctx, *r)
	return &response, err
}

func (s server) seal(ctx context.Context, r *pb.SealRequest) (*pb.SealResponse, error) {
	root, err := s.app.Seal(ctx, Version(r.Version))
	return &pb.SealResponse{Root: root[:]}, err
}

func (s server) commit(ctx context.Context, r *pb.CommitRequest) (*pb.CommitResponse, error) {
	if paced, ok := s.app.(Paced); ok && r.BlockIntervalMs != 0 {
		paced.Pace(time.Duration(r.BlockIntervalMs) * time.Millisecond)
	}
	durable, err := s.app.Commit(ctx, Version(r.Version), format.Height(r.Height))
	return &pb.CommitResponse{DurableHeight: uint64(durable)}, err
}

func (s server) query(ctx context.Context, r *pb.QueryRequest) (*pb.QueryResponse, error) {
	answer, err := s.app.Query(ctx, QueryRequest{
		Height: format.Height(r.Height), Time: r.Time, Rules: r.Rules, Key: r.Key, Call: r.Call, Prove: r.Prove, Keys: r.Keys,
	})
	response := &pb.QueryResponse{Value: answer.Value}
	for _, read := range answer.Reads {
		response.Reads = append(response.Reads, &pb.Read{Key: read.Key, Value: read.Value, Proof: read.Proof})
	}
	return response, err
}

func (s server) export(ctx context.Context, r *pb.ExportRequest) (*pb.ExportResponse, error) {
	chunk, err := s.app.Export(ctx, format.Height(r.Height), int(r.Index), int(r.Importer))
	return &pb.ExportResponse{Chunk: chunk.Data, Count: uint32(chunk.Count)}, err
}

func (s server) importChunk(ctx context.Context, r *pb.ImportRequest) (*pb.ImportResponse, error) {
	if len(r.Root) != len(format.Hash{}) {
		return nil, errors.New("a root that is not 32 bytes")
	}
	progress, err := s.app.Import(ctx, format.Height(r.Height), format.Hash(r.Root), r.Chunk)
	response := &pb.ImportResponse{Done: progress.Done}
	for _, index := range progress.Missing {
		response.Missing = append(response.Missing, uint32(index))
	}
	return response, err
}
