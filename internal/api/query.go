package api

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxApplicationWait bounds an application's work on a query or a dry run.
	maxApplicationWait = time.Second
	// A query of the newest height follows a busy application for so long, and for so many heights.
	// A client gives an attempt up after three seconds.
	maxFollowWait, maxFollowHeights = 2 * time.Second, 8
	maxQuestionBytes                = 16 << 10
	// maxPastKeys is how many keys one call reads at a height that is on the disk, well within maxApplicationWait.
	maxPastKeys = 32
	// maxTextBytes bounds an answer that is also given in readable form, which can take
	// a hundred times its size to make.
	maxTextBytes = 64 << 10
)

func queries(part format.Part) resource {
	return func(q *quotas) *semaphore.Weighted { return q.queries.of(part) }
}

func dryRuns(part format.Part) resource {
	return func(q *quotas) *semaphore.Weighted { return q.dryRuns.of(part) }
}

// takeUntilEncoded takes a turn that also covers the reply, until that is encoded.
func (s *Server) takeUntilEncoded(ctx context.Context, r resource) error {
	release, err := s.take(ctx, r, maxQueueWait)
	if err == nil {
		callOf(ctx).keepUntilEncoded(release)
	}
	return err
}

// Query implements the service.
func (s *Server) Query(ctx context.Context, request *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	proofs, err := s.newProver(request.Msg.GetProof())
	if err != nil {
		return nil, err
	}
	part, err := s.partAt(request.Msg.GetApplication(), max(request.Msg.GetHeight(), request.Msg.GetMinHeight()))
	if err != nil {
		return nil, err
	}
	question, readable, err := readQuestion(request.Msg)
	if err != nil {
		return nil, err
	}
	// One without a schema would be asked for another key, and call that absent.
	if readable && s.history.Book().Network().Applications[part].SinglesOnly && s.describeApplication(part).schema == nil {
		return nil, malformed("%s is singles_only, and is asked in its own bytes: give key or call", request.Msg.GetApplication())
	}
	if question.Height, err = s.queryHeight(ctx, part, request.Msg); err != nil {
		return nil, err
	}
	question.Prove = proofs.wanted
	var answer protocol.QueryResponse
	if request.Msg.GetHeight() != 0 {
		answer, err = s.query(ctx, part, question, true)
	} else {
		question.Height, answer, err = s.queryNewest(ctx, part, question)
	}
	if err != nil {
		return nil, err
	}
	response := &apiv1.QueryResponse{Height: uint64(question.Height), Value: answer.Value}
	if readable && len(answer.Value) <= maxTextBytes {
		if values, err := format.ParseValues(answer.Value); err == nil {
			response.ValueText = values.String()
			described := s.labelling(part)
			response.Fields = describeFields(described.Answer(slices.Concat(question.Key, question.Call), len(question.Key) == 0, answer.Value))
		}
	}
	for _, read := range answer.Reads {
		response.Reads = append(response.Reads, &apiv1.Read{Key: read.Key, Value: read.Value, Proof: read.Proof})
	}
	response.Certificate, err = proofs.certificate(question.Height)
	return connect.NewResponse(response), err
}

// queryHeight waits briefly until an application can answer a request, and
// returns the height at which it will.
func (s *Server) queryHeight(ctx context.Context, part format.Part, request heightRequest) (format.Height, error) {
	height, exact, err := s.wanted(request)
	if err != nil {
		return 0, err
	}
	if height > s.height() {
		if err := s.current(); err != nil {
			return 0, err
		}
	}
	newest, err := s.awaitApplication(ctx, part, height)
	if exact {
		return height, err
	}
	return newest, err
}

func (s *Server) awaitApplication(ctx context.Context, part format.Part, least format.Height) (format.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, maxHeightWait)
	defer cancel()
	newest, err := s.executor.QueryHeight(ctx, part, least)
	if err != nil && ctx.Err() != nil {
		return 0, notReached(least)
	}
	return newest, err
}

// queryNewest puts a question at its height, and while the application cannot read that, at those that follow.
// A busy ABCI application is ahead of every settled height. Its adapter then reads the state that it has, and
// gives that answer at the height that settles it.
func (s *Server) queryNewest(ctx context.Context, part format.Part, question protocol.QueryRequest) (format.Height, protocol.QueryResponse, error) {
	waiting, cancel := context.WithTimeout(ctx, maxFollowWait)
	defer cancel()
	for followed := format.Height(0); ; followed++ {
		answer, err := s.query(ctx, part, question, false)
		if !errors.Is(err, protocol.ErrHeightNotKept) {
			return question.Height, answer, err
		}
		if followed >= s.history.Book().Heights(maxFollowHeights) {
			return 0, answer, errUnavailable
		}
		callOf(ctx).endPreparing() // Others may have its turn while it waits.
		if question.Height, err = s.executor.QueryHeight(waiting, part, question.Height+1); err != nil {
			return 0, answer, errUnavailable
		}
	}
}

// landedAt reports whether the node has jumped to a height, and has yet to fetch its megablock. It has that state and its certificate.
func (s *Server) landedAt(height format.Height) bool {
	return height+1 >= s.history.Oldest() && s.regains(height)
}

// query puts a question to an application, at the question's height and at no other.
// The height is exact if the client chose it. Otherwise it was the application's newest
// a moment ago, and if that is gone then the application is restarting or ahead: nothing was pruned.
func (s *Server) query(ctx context.Context, part format.Part, question protocol.QueryRequest, exact bool) (answer protocol.QueryResponse, err error) {
	cost := queryCost + time.Duration(len(question.Keys))*keyCost
	if question.Height+max(s.genesis.PromisedHeights(), genesis.ReadHeights(s.history.Book().Interval())/3) < s.height() { // Under load the kit has no more in memory.
		question.Keys = question.Keys[:min(len(question.Keys), maxPastKeys)]
		cost = time.Duration(max(len(question.Keys), 1)) * pastQueryCost
	}
	if err := s.pay(ctx, querying, cost); err != nil {
		return answer, err
	}
	if err := s.takeUntilEncoded(ctx, queries(part)); err != nil {
		return answer, err
	}
	// An application may go on with a query whose caller has left, so that must not free its turn.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxApplicationWait)
	defer cancel()
	if exact && question.Height < s.oldest() && !s.history.Keeps(question.Height) && !s.landedAt(question.Height) {
		return answer, s.prunedQuery(ctx, part, question, max(question.Height+1, s.executor.OldestQueryHeight(ctx, part)), nil)
	}
	c, err := s.history.Certificate(question.Height)
	if _, pruned := errors.AsType[*history.PrunedError](err); pruned && !exact {
		return answer, errUnavailable
	}
	if err != nil {
		return answer, err
	}
	sub, _ := c.Manifest.SubBlock(part)
	if sub.IsUnnamed() {
		return answer, errUnavailable // No quorum has confirmed this node's copy.
	}
	question.Time = c.Manifest.Time
	answer, err = s.executor.Query(ctx, part, question)
	if gone, ok := errors.AsType[*execute.NotKeptError](err); ok {
		if !exact {
			return answer, err
		}
		return answer, s.prunedQuery(ctx, part, question, gone.Next, gone)
	}
	if err == nil && question.Prove && len(question.Key) > 0 {
		err = checkProof(sub.Root, question.Key, answer)
	}
	for i := 0; err == nil && question.Prove && len(question.Keys) > 0 && i < len(answer.Reads); i++ {
		err = proof.Verify(sub.Root, answer.Reads[i].Key, answer.Reads[i].Value, answer.Reads[i].Proof)
	}
	return answer, s.applicationError(err)
}

// checkProof fails unless an answer proves a key's value. A client takes a false proof
// for the node's lie, so one application could have it shun every honest node.
func checkProof(root format.Hash, key []byte, answer protocol.QueryResponse) error {
	if len(answer.Reads) != 1 {
		return fmt.Errorf("%w: %d proofs for one key", protocol.ErrBadReply, len(answer.Reads))
	}
	return proof.Verify(root, key, answer.Value, answer.Reads[0].Proof)
}

// applicationError keeps the error of a call to an application if it has a
// code. Any other is the application's fault, and must not count against the
// node, whose other applications are as good as ever.
func (s *Server) applicationError(err error) error {
	_, turnedAway := errors.AsType[*execute.TurnedAwayError](err)
	if err == nil || turnedAway || errors.Is(err, protocol.ErrBadQuery) || errors.Is(err, execute.ErrDissenting) {
		return err
	}
	if errors.Is(err, protocol.ErrSetAside) {
		return errSetAside
	}
	s.log.Debug("an application did not answer", "error", err)
	return errUnavailable
}

// readQuestion returns the key or call of a request, and whether it was given
// in readable form.
func readQuestion(request *apiv1.QueryRequest) (question protocol.QueryRequest, readable bool, err error) {
	question = protocol.QueryRequest{Key: request.GetKey(), Call: request.GetCall(), Keys: request.GetKeys()}
	size := len(question.Key) + len(question.Call) + len(request.GetKeyText()) + len(request.GetCallText())
	for _, key := range question.Keys {
		if size += len(key); len(key) == 0 || request.GetQuestion() != nil {
			return question, false, malformed("keys come in place of a key or a call, and none is empty")
		}
	}
	switch {
	case size == 0:
		return question, false, malformed("give one of key, keys, call, key_text and call_text")
	case len(question.Keys) > protocol.MaxKeys:
		return question, false, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "a query has at most %d keys", protocol.MaxKeys)
	case size > maxQuestionBytes:
		return question, false, refuse(apiv1.ErrorCode_ERROR_CODE_TOO_LARGE, "a call, a key or all the keys have at most %d bytes", maxQuestionBytes)
	case request.GetKeyText() != "":
		question.Key, err = readCall(request.GetKeyText())
	case request.GetCallText() != "":
		question.Call, err = readCall(request.GetCallText())
	default:
		return question, false, nil
	}
	if err != nil {
		return question, false, malformed("%v", err)
	}
	return question, true, nil
}

// wordPattern matches quoted text, or a run of anything but space.
var wordPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|\S+`)

// readCall encodes the readable form of a [format.Call].
func readCall(text string) ([]byte, error) {
	words := wordPattern.FindAllString(text, -1)
	if len(words) == 0 || !format.ValidName(words[0]) {
		return nil, fmt.Errorf("%.40q does not start with a name", strings.TrimSpace(text))
	}
	args := make(format.Values, len(words)-1)
	for i, word := range words[1:] {
		var err error
		if args[i], err = format.ReadValue(word); err != nil {
			return nil, err
		}
	}
	return format.EncodeCall(words[0], args...), nil
}

// DryRun implements the service.
func (s *Server) DryRun(ctx context.Context, request *connect.Request[apiv1.DryRunRequest]) (*connect.Response[apiv1.DryRunResponse], error) {
	tx, why := parseTx(request.Msg.GetTransaction())
	if why.refused() {
		return nil, why
	}
	if tx.Genesis() != s.genesisHash {
		return nil, execute.ErrWrongNetwork
	}
	least, err := s.floor(format.Height(request.Msg.GetMinHeight()))
	if err != nil {
		return nil, err
	}
	var parts []format.Part
	legs := tx.Legs
	if tx.IsNode() {
		if err := s.awaitOwnState(ctx, uint64(least)); err != nil {
			return nil, err
		}
		legs = nil
	}
	for _, leg := range legs {
		part, err := s.partAt(leg.App, uint64(least))
		if err == nil {
			_, err = s.awaitApplication(ctx, part, least)
		}
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	if err := s.pay(ctx, dryRunning, time.Duration(len(tx.Legs))*legCost); err != nil {
		return nil, err
	}
	slices.Sort(parts) // so that no two dry runs wait for each other
	for _, part := range slices.Compact(parts) {
		if err := s.takeUntilEncoded(ctx, dryRuns(part)); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxApplicationWait)
	defer cancel()
	trace, err := s.executor.DryRun(ctx, tx)
	if err != nil {
		return nil, s.applicationError(err)
	}
	if trace.Height < least {
		return nil, notReached(least)
	}
	return connect.NewResponse(describeTrace(trace)), nil
}

func describeTrace(trace execute.Trace) *apiv1.DryRunResponse {
	response := &apiv1.DryRunResponse{Height: uint64(trace.Height), Outcome: describeOutcome(trace.Outcome)}
	for i, leg := range trace.Legs {
		if trace.Outcome.Status == format.Rejected && i == int(trace.Outcome.Leg) && leg.Out.IsEmpty() {
			break // a rejected leg left no purse, which is not the same as an empty one
		}
		described := &apiv1.LegTrace{
			Application: leg.App, Purse: leg.Out.Append(nil), PurseText: strings.ToValidUTF8(leg.Out.String(), "?"),
		}
		if !leg.Output.IsEmpty() {
			described.Output = leg.Output.Append(nil)
		}
		if leg.Output.Size() <= maxReadableOutputBytes {
			described.OutputText = leg.Output.String()
		}
		for _, write := range leg.Writes {
			described.Writes = append(described.Writes, &apiv1.Write{Key: write.Key, Value: write.Value})
		}
		response.Legs = append(response.Legs, described)
	}
	return response
}
