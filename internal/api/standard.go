package api

// This file has what standard tools expect of a server: gRPC's health checks and reflection, and documents to fetch.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/api/openapi"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

const (
	healthProcedure          = "/" + grpchealth.HealthV1ServiceName + "/Check"
	reflectionProcedure      = "/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo"
	alphaReflectionProcedure = "/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo"

	// reflectionCost is the processor time of the largest answer, which has all of the API's files.
	reflectionCost = 500 * time.Microsecond
	// A document is sent and paid for in pieces of documentPieceBytes.
	documentPieceBytes = 32 << 10
)

func (s *Server) mountStandard(mux *http.ServeMux) {
	codecs := apicodec.ForHandler(requestSlack, refuseMalformed)
	_, health := grpchealth.NewHandler(readiness{s}, codecs)
	mux.Handle(healthProcedure, apicodec.Handler(health))

	reflector := grpcreflect.NewStaticReflector(apiv1connect.NodeServiceName)
	options := connect.WithHandlerOptions(connect.WithInterceptors(coder{s}, metered{s}), codecs)
	_, reflection := grpcreflect.NewHandlerV1(reflector, options)
	_, alphaReflection := grpcreflect.NewHandlerV1Alpha(reflector, options)
	mux.Handle(reflectionProcedure, apicodec.Handler(reflection))
	mux.Handle(alphaReflectionProcedure, apicodec.Handler(alphaReflection))

	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, r *http.Request) {
		s.sendDocument(w, r, "application/json", strings.NewReader(openapi.Document))
	})
	mux.HandleFunc("GET /genesis.json", s.serveGenesis)
	mux.HandleFunc("GET /accounts.bin", s.serveAccounts)
}

// readiness answers gRPC's health checks as /readyz does. An application's name is a service too.
type readiness struct{ *Server }

func (s readiness) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	var named func(string) bool
	if service := request.Service; service != "" && service != apiv1connect.NodeServiceName {
		if _, err := s.part(service); isUnknownApplication(err) {
			return nil, connect.NewError(connect.CodeNotFound, errors.New("this node has no such service or application"))
		}
		named = func(name string) bool { return name == service }
	}
	if _, passed := s.checkHealth(ctx, named); passed {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
}

// metered is the interceptor that holds a library's duplex handler to the bounds of a [call].
type metered struct{ *Server }

func (metered) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (metered) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (m metered) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		c := callOf(ctx)
		c.streaming = true
		defer context.AfterFunc(ctx, c.ignoreBody)() // ends a wait for the next message
		defer c.ignoreBody()
		return next(ctx, meteredConn{conn, m.Server, ctx})
	}
}

type meteredConn struct {
	connect.StreamingHandlerConn
	server *Server
	ctx    context.Context
}

func (c meteredConn) Receive(m any) error {
	if err := callOf(c.ctx).readBatch(); err != nil {
		return err
	}
	if err := door.Spend(c.ctx, door.MessageCost); err != nil {
		return err
	}
	if err := c.server.pay(c.ctx, polling, reflectionCost); err != nil {
		return err
	}
	return c.StreamingHandlerConn.Receive(m)
}

func (s *Server) serveGenesis(w http.ResponseWriter, r *http.Request) {
	file, err := s.genesisFile()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	s.sendDocument(w, r, "application/json", bytes.NewReader(file))
}

func (s *Server) serveAccounts(w http.ResponseWriter, r *http.Request) {
	if s.genesis.Accounts.Count == 0 {
		http.Error(w, "this network's genesis has no file of accounts", http.StatusNotFound)
		return
	}
	file, err := os.Open(s.genesis.AccountsPath())
	if err != nil {
		http.Error(w, "this node cannot read the file of accounts: ask another", http.StatusServiceUnavailable)
		return
	}
	defer file.Close()
	s.sendDocument(w, r, "application/octet-stream", file)
}

// sendDocument sends no faster than the caller's share of the budget pays for.
func (s *Server) sendDocument(w http.ResponseWriter, r *http.Request, contentType string, document io.Reader) {
	w.Header().Set("Content-Type", contentType)
	debtor := callOf(r.Context()).debtor(following)
	for {
		err := s.budget.Take(r.Context(), debtor, documentPieceBytes*int(replyByteCost))
		if err == nil {
			_, err = io.CopyN(w, document, documentPieceBytes)
		}
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			panic(http.ErrAbortHandler) // a part must not pass for the whole
		}
	}
}
