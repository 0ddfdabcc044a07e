package api

// This file is the one place that holds a member to its scope. No handler knows of scopes, and a
// method or a path that has no rule here is refused to every member that has one.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/api/attest"
	"tidewater.example/megablock/internal/api/scope"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func outOfScope(message string, args ...any) refusal {
	return refuse(apiv1.ErrorCode_ERROR_CODE_OUT_OF_SCOPE, message, args...)
}

var (
	errAuditorsOnly = outOfScope("only an auditor may do this, since it shows every member's business")
	errOthersKey    = outOfScope("this credential may read only records that name one of its accounts, and shared tables: this one is absent or another's")
	errOthersQuery  = outOfScope("this credential may run only queries that name none but its own accounts, and shared ones")
	errOthersTrial  = outOfScope("this credential may try only transactions whose sender and parties are its own accounts")
	errOthersFate   = outOfScope("that transaction is in the history of none of this credential's accounts and applications")
)

func errOthersAccount(account format.Address) refusal {
	return outOfScope("the account %s is not in this credential's scope", account.Checksummed())
}

// A confinement is a call of a member that has a scope.
type confinement struct {
	*Server
	*scope.Scope
	ctx context.Context
}

// A rule says how a method is held to a scope. The zero value lets all of it through.
type rule struct {
	// closed refuses the method altogether.
	closed bool
	// request may refuse a request before its handler sees it.
	request func(confinement, any) error
	// reply may refuse the reply of a unary call, or take from it what is another's.
	reply func(c confinement, request, reply any) error
}

func onRequest[Q any](check func(confinement, *Q) error) func(confinement, any) error {
	return func(c confinement, request any) error { return check(c, request.(*Q)) }
}

func onReply[Q, R any](check func(confinement, *Q, *R) error) func(confinement, any, any) error {
	return func(c confinement, request, reply any) error { return check(c, request.(*Q), reply.(*R)) }
}

// rules has every method, and says how a member with a scope may use it.
var rules = map[string]rule{
	// Whoever has a transaction's bytes may have its receipt, so the main job needs no check. See also [confinement.hideRefusals].
	apiv1connect.NodeServiceSubmitProcedure:       {},
	apiv1connect.NodeServiceSubmitStreamProcedure: {},

	apiv1connect.NodeServiceGetReceiptsProcedure: {reply: onReply(confinement.withholdFates)},
	apiv1connect.NodeServiceGetTimelineProcedure: {reply: onReply(confinement.checkTimeline)},
	apiv1connect.NodeServiceDryRunProcedure:      {request: onRequest(confinement.checkDryRun), reply: onReply(confinement.withholdWrites)},
	apiv1connect.NodeServiceQueryProcedure:       {request: onRequest(confinement.checkQuery), reply: onReply(confinement.checkAnswer)},
	apiv1connect.NodeServiceGetHistoryProcedure:  {request: onRequest(confinement.checkHistory), reply: onReply(confinement.checkPayment)},
	apiv1connect.NodeServiceWatchProcedure:       {request: onRequest(confinement.checkWatch)},
	apiv1connect.NodeServiceGetAccountProcedure:  {request: onRequest(confinement.checkAccount), reply: onReply(confinement.attestRow)},

	// A megablock has everybody's transactions, and a follower gets every megablock.
	apiv1connect.NodeServiceGetMegablockProcedure:     {closed: true},
	apiv1connect.NodeServiceStreamMegablocksProcedure: {closed: true},
	apiv1connect.NodeServiceGetPassProcedure:          {closed: true},

	// These tell of the network, and of no account. A client needs most of them to verify anything.
	apiv1connect.NodeServiceGetSchemaProcedure:      {},
	apiv1connect.NodeServiceGetRootsProcedure:       {},
	apiv1connect.NodeServiceGetLinksProcedure:       {},
	apiv1connect.NodeServiceGetHeightProofProcedure: {},
	apiv1connect.NodeServiceGetVotesProcedure:       {},
	apiv1connect.NodeServiceGetStatusProcedure:      {},
	healthProcedure:          {},
	reflectionProcedure:      {},
	alphaReflectionProcedure: {},
}

// routeRules are the same for the paths that are no methods, as patterns of an [http.ServeMux]. The page's summaries have only counts.
var routeRules = map[string]func(confinement, *http.Request) error{
	"/{$}": nil, "/livez": nil, "/readyz": nil, "/openapi.json": nil, "/genesis.json": nil, "/accounts.bin": nil,
	"/page/static/{file}": nil, "/page/network": nil, "/page/recent/{after}": nil, "/page/heights/{height}": nil,
	"/page/transactions/{id}": confinement.checkPageTransaction,
}

// confinementOf returns what holds a call to its scope, and whether it has one.
func (s *Server) confinementOf(ctx context.Context) (confinement, bool) {
	c := confinement{s, callOf(ctx).scope, ctx}
	return c, c.Scope != nil
}

// confine passes on to next only those requests of a member with a scope that have a rule.
func (s *Server) confine(next http.Handler) http.Handler {
	errorWriter, routes := connect.NewErrorWriter(), http.NewServeMux()
	route := func(pattern string, check func(confinement, *http.Request) error) {
		routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if c, _ := s.confinementOf(r.Context()); check != nil {
				if err := check(c, r); err != nil {
					_ = errorWriter.Write(w, r, s.connectError(c.ctx, err)) // The call knows if it failed.
					return
				}
			}
			next.ServeHTTP(w, r)
		})
	}
	for pattern, check := range routeRules {
		route(pattern, check)
	}
	route("/", func(confinement, *http.Request) error { return errAuditorsOnly })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, confined := s.confinementOf(r.Context()); confined {
			if rule, found := rules[r.URL.Path]; !found || rule.closed {
				routes.ServeHTTP(w, r)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// lateRefusal is how long a call takes that fails, if its reply has a rule. Otherwise the time would tell an absent record from another's.
const lateRefusal = 25 * time.Millisecond

// confiner is the interceptor that applies the rules to a method's messages.
type confiner struct{ *Server }

func (s confiner) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c, confined := s.confinementOf(ctx)
		if !confined {
			return next(ctx, request)
		}
		rule := rules[request.Spec().Procedure]
		if rule.request != nil {
			if err := rule.request(c, request.Any()); err != nil {
				return nil, err
			}
		}
		began := time.Now()
		reply, err := next(ctx, request)
		if err == nil && rule.reply != nil {
			err = rule.reply(c, request.Any(), reply.Any())
		}
		if err != nil {
			if rule.reply != nil {
				time.Sleep(lateRefusal - time.Since(began))
			}
			return nil, err
		}
		return reply, nil
	}
}

func (s confiner) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if c, confined := s.confinementOf(ctx); confined {
			if check := rules[conn.Spec().Procedure].request; check != nil {
				conn = confinedConn{conn, func(request any) error { return check(c, request) }}
			}
		}
		return next(ctx, conn)
	}
}

func (confiner) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type confinedConn struct {
	connect.StreamingHandlerConn
	check func(request any) error
}

func (c confinedConn) Receive(request any) error {
	if err := c.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return c.check(request)
}

// hideRefusals checks the signatures of the transactions that the executor has turned away, unless they are the member's own.
// Such a refusal depends on the sender's credit and backlog, which a forgery in a rival's name could otherwise probe.
func (c confinement) hideRefusals(txs []*format.Tx, errs []error) {
	for i, err := range errs {
		if err == nil {
			continue
		}
		if _, turned := errors.AsType[*execute.TurnedAwayError](err); turned && !c.HasSigners(txs[i]) && !txs[i].Verify() {
			errs[i] = lane.ErrBadSignature
		}
	}
}

// checkAddress leaves it to the handler to refuse what is no address.
func (c confinement) checkAddress(text string) error {
	var account format.Address
	if account.UnmarshalText([]byte(text)) == nil && !c.HasAccount(account) {
		return errOthersAccount(account)
	}
	return nil
}

func (c confinement) checkAccount(r *apiv1.GetAccountRequest) error {
	if r.GetAccount() == (format.Address{}).String() {
		return nil // Its row has the public quota.
	}
	return c.checkAddress(r.GetAccount())
}

func (c confinement) checkHistory(r *apiv1.GetHistoryRequest) error {
	if name := r.GetApplication(); name != "" && !c.HasApplication(name) {
		return outOfScope("the application %.40q is not in this credential's scope", name)
	}
	refusal := c.checkAddress(r.GetAccount())
	if refusal != nil && (r.GetReference() != 0 || len(r.GetIdempotencyKey()) > 0) {
		r.Wait = false // Its end would tell when the other has paid.
		return nil     // See checkPayment.
	}
	return refusal
}

// checkPayment lets a member find its own trade under the reference or key of the other party.
// An empty page gets the same refusal as one with others' payments, so that the refusal tells nothing.
func (c confinement) checkPayment(r *apiv1.GetHistoryRequest, reply *apiv1.GetHistoryResponse) error {
	refusal := c.checkAddress(r.GetAccount())
	if refusal == nil || len(reply.GetEntries()) == 0 {
		return refusal
	}
	for _, entry := range reply.GetEntries() {
		if err := c.checkFate(idOf(entry.GetId()), errOthersFate); errors.Is(err, errOthersFate) {
			return cmp.Or(c.failureIfUnused(r), refusal)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// failureIfUnused returns the error, if any, that the request would have got had nobody used its reference or key.
// A node that is fetching old heights cannot say that one is unused, and so must not say that it is another's.
func (c confinement) failureIfUnused(r *apiv1.GetHistoryRequest) error {
	unused := proto.CloneOf(r)
	if r.GetReference() != 0 {
		unused.Reference = rand.Uint64()>>1 | 1<<62
	} else {
		unused.IdempotencyKey = binary.AppendUvarint(nil, rand.Uint64())
	}
	_, err := c.GetHistory(c.ctx, connect.NewRequest(unused))
	return err
}

// idOf reads an ID that a handler has written or checked.
func idOf(text string) (id format.ID) {
	_ = id.UnmarshalText([]byte(text))
	return id
}

func (c confinement) checkWatch(r *apiv1.WatchRequest) error {
	for account := range slices.Chunk(r.GetAccounts(), len(format.Address{})) {
		if len(account) == len(format.Address{}) && !c.HasAccount(format.Address(account)) {
			return errOthersAccount(format.Address(account))
		}
	}
	return nil
}

// checkDryRun is needed because a dry run checks no signature. Whoever could run one in a
// rival's name could find the rival's balance by the amount at which a payment begins to fail.
func (c confinement) checkDryRun(r *apiv1.DryRunRequest) error {
	if tx, _ := parseTx(r.GetTransaction()); tx != nil && !c.HasSigners(tx) {
		return errOthersTrial
	}
	return nil
}

// withholdWrites drops those of others' records, such as a payee's new balance. A write
// is judged by its key alone, since the member's own call may have put its address into the value.
func (c confinement) withholdWrites(_ *apiv1.DryRunRequest, reply *apiv1.DryRunResponse) error {
	for _, leg := range reply.GetLegs() {
		described := c.schemaOf(leg.GetApplication())
		leg.Writes = slices.DeleteFunc(leg.Writes, func(w *apiv1.Write) bool { return !c.HasRecord(leg.GetApplication(), described, w.GetKey(), nil) })
	}
	return nil
}

// schemaFor returns the schema by which a query is judged. It fails while the application has yet to give one,
// since a refusal for want of that would be untrue.
func (c confinement) schemaFor(r *apiv1.QueryRequest) (*schema.Schema, error) {
	part, err := c.partAt(r.GetApplication(), max(r.GetHeight(), r.GetMinHeight()))
	if err != nil {
		return nil, err
	}
	d := c.describeApplication(part)
	return d.schema, c.applicationError(d.err)
}

func (c confinement) checkQuery(r *apiv1.QueryRequest) error {
	if c.HasApplication(r.GetApplication()) {
		return nil
	}
	question, _, err := readQuestion(r)
	if err != nil {
		return err
	}
	switch described, err := c.schemaFor(r); {
	case err != nil:
		return err
	case described == nil:
		return outOfScope("%s has no schema that tells whose its records are, so only a credential with the whole application in its scope may read it", r.GetApplication())
	case len(question.Call) > 0 && !c.MayAsk(r.GetApplication(), described, question.Call):
		return errOthersQuery
	}
	if r.GetProof() != nil {
		r.Keys = r.Keys[:min(len(r.Keys), attest.MaxFacts)]
	}
	return nil
}

// checkAnswer judges keys once their values are known, since a record may be a member's by its value.
// An absent key gets the same refusal as another's record, so that the refusal tells nothing.
func (c confinement) checkAnswer(r *apiv1.QueryRequest, reply *apiv1.QueryResponse) error {
	if c.HasApplication(r.GetApplication()) {
		return nil
	}
	question, _, _ := readQuestion(r)
	described, err := c.schemaFor(r)
	if err != nil {
		return err
	}
	isAnothers := func(read *apiv1.Read) bool {
		return !c.HasRecord(r.GetApplication(), described, read.GetKey(), read.GetValue())
	}
	switch {
	case len(question.Call) > 0:
		reply.Reads = slices.DeleteFunc(reply.Reads, isAnothers)
	case len(question.Key) > 0 && isAnothers(&apiv1.Read{Key: question.Key, Value: reply.GetValue()}), slices.ContainsFunc(reply.GetReads(), isAnothers):
		return errOthersKey
	}
	return c.attestReads(r, reply, len(question.Call) == 0)
}

// withholdFates takes away the receipts of others' transactions. It never calls one unknown, which would let its sender sign anew.
// It leaves those that never ran, which say only that.
func (c confinement) withholdFates(_ *apiv1.GetReceiptsRequest, reply *apiv1.GetReceiptsResponse) error {
	shown := map[uint64]bool{}
	for _, fate := range reply.GetFates() {
		if fate.GetState() != apiv1.Fate_STATE_FINAL {
			continue
		}
		switch err := c.checkFate(idOf(fate.GetId()), nil); {
		case errors.Is(err, errOthersFate):
			fate.State, fate.Receipt, fate.Transaction = apiv1.Fate_STATE_WITHHELD, nil, nil
		case err != nil:
			return err
		default:
			shown[fate.GetReceipt().GetHeight()] = true
		}
	}
	reply.Certificates = slices.DeleteFunc(reply.Certificates, func(c *apiv1.Certificate) bool { return !shown[c.GetHeight()] })
	return nil
}

// checkFate refuses a transaction that has run, unless it is in a history of the scope. One that never ran
// is in no history, and gets ifUnrun.
func (c confinement) checkFate(id format.ID, ifUnrun error) error {
	release, err := c.work(c.ctx, polling)
	if err != nil {
		return err
	}
	defer release()
	f, err := c.lookUp(id, c.config.Catchup.Sought)
	if err != nil {
		return err
	}
	if f.State != history.Final {
		return errNotFinal
	}
	receipt := f.Receipt(false)
	if receipt.Outcome.Status > format.Rejected {
		return ifUnrun
	}
	if receipt.Part != format.NodePart && c.HasApplication(c.application(receipt.Part)) {
		return nil
	}
	tx, err := c.transactionOf(receipt)
	switch {
	case err != nil:
		return err
	case tx == nil:
		return ifUnrun
	case !c.HasTransaction(tx, receipt):
		return errOthersFate
	}
	return nil
}

// checkTimeline allows one that has no receipt yet, since nothing tells whose that is, and it shows only what its ID's holder could time itself.
func (c confinement) checkTimeline(r *apiv1.GetTimelineRequest, _ *apiv1.GetTimelineResponse) error {
	if err := c.checkFate(idOf(r.GetId()), nil); !errors.Is(err, errNotFinal) {
		return err
	}
	return nil
}

// errNotFinal also keeps the page from showing a transaction that is settled between the check and its own lookup.
var errNotFinal = refuse(apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED, "this node has no receipt of that transaction")

func (c confinement) checkPageTransaction(r *http.Request) error {
	var id format.ID
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return malformed("ID: %v", err)
	}
	return c.checkFate(id, errOthersFate) // The page shows the calls even of one that was refused.
}
