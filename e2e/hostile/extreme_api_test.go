package hostile

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var nodeService = apiv1.File_megablock_api_v1_api_proto.Services().Get(0)

func methodPath(m protoreflect.MethodDescriptor) string {
	return fmt.Sprintf("/%s/%s", nodeService.FullName(), m.Name())
}

func anyMethod() protoreflect.MethodDescriptor {
	return nodeService.Methods().Get(Dice.IntN(nodeService.Methods().Len()))
}

func (x *extremes) id() (id format.ID) {
	if tx := x.txs.any(); tx != nil {
		id = tx.ID
	}
	if OneIn(4) {
		binary.BigEndian.PutUint64(id[:], x.number())
	}
	return id
}

// scalar returns a value that suits a field's name, or that is extreme for its type.
func (x *extremes) scalar(f protoreflect.FieldDescriptor, query format.Leg) protoreflect.Value {
	name, id := string(f.Name()), x.id()
	switch f.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(OneIn(2))
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(OneOf(Dice.Uint64N(20), x.number())))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(OneOf(x.near(), x.near(), x.number()))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(x.number()))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(x.number()))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(int32(x.number()))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64(float64(int64(x.number())) / float64(Dice.IntN(2)))
	case protoreflect.StringKind:
		call, _ := format.ParseCall(query.Call)
		text := map[string]string{"application": query.App, "ids": id.String(), "id": id.String(), "key_text": call.String(), "call_text": call.String()}[name]
		if text == "" || OneIn(8) {
			text = OneOf(x.value().String(), string(x.spoil([]byte(text))), text+` "\xff"`, "validator0", "ledger", "")
		}
		return protoreflect.ValueOfString(strings.ToValidUTF8(text, "?"))
	}
	b := id[:]
	switch {
	case strings.HasPrefix(name, "transaction"):
		b = OneOf(x.tx(), x.txs.any()).Bytes
	case name == "key" || name == "call":
		b = query.Call
	}
	if OneIn(8) {
		b = OneOf(x.spoil(b), nil, bytes.Repeat([]byte{OneOf[byte](0, 1, 255)}, x.upTo(16<<10)))
	}
	return protoreflect.ValueOfBytes(b)
}

// fill sets some of a message's fields.
func (x *extremes) fill(m protoreflect.Message, depth int) {
	query := x.leg(OneOf(x.queries...), OneIn(2))
	for i := range m.Descriptor().Fields().Len() {
		if f := m.Descriptor().Fields().Get(i); f.Name() == "application" || f.Name() == "transaction" || OneIn(3) {
			x.set(m, f, query, depth)
		}
	}
}

func (x *extremes) set(m protoreflect.Message, f protoreflect.FieldDescriptor, query format.Leg, depth int) {
	switch {
	case f.IsMap() || f.Message() != nil && depth > 3:
	case f.IsList():
		list := m.Mutable(f).List()
		for range OneOf(1, 1, 2, 3, 64>>(2*depth), 65>>(2*depth)) {
			if f.Message() != nil {
				x.fill(list.AppendMutable().Message(), depth+1)
			} else {
				list.Append(x.scalar(f, query))
			}
		}
	case f.Message() != nil:
		x.fill(m.Mutable(f).Message(), depth+1)
	default:
		m.Set(f, x.scalar(f, query))
	}
}

// request returns a call in one of the protocols and encodings, or a view of the page.
func (x *extremes) request(ctx context.Context, address string) *http.Request {
	method, asJSON := anyMethod(), OneIn(2)
	encode := func() []byte {
		m := dynamicpb.NewMessage(method.Input())
		x.fill(m, 0)
		b, _ := proto.Marshal(m)
		if asJSON {
			b, _ = protojson.Marshal(m)
		}
		if OneIn(20) {
			b = x.spoil(b)
		}
		return b
	}
	verb, path, body := http.MethodPost, methodPath(method), encode()
	codec := map[bool]string{false: "proto", true: "json"}[asJSON]
	kind := OneOf("application/", "application/", "application/grpc+", "application/grpc-web+")
	if (method.IsStreamingServer() || OneIn(30)) && kind == "application/" {
		kind = "application/connect+"
	}
	switch {
	case OneIn(6):
		verb, body = OneOf(http.MethodGet, http.MethodGet, http.MethodHead), nil
		path = OneOf("/", "/readyz", "/readyz?applications="+OneOf("", ",", "ledger", "%ff"), "/page/network", "/page/static/"+OneOf("page.js", "..%2f", "%00"), fmt.Sprint("/page/recent/", x.someHeight()),
			fmt.Sprint("/page/heights/", x.someHeight()), fmt.Sprint("/page/transactions/", x.id()), fmt.Sprint("/page/transactions/", x.id()),
			fmt.Sprintf("/page/heights/%d/results?application=%s&skip=%d%s", x.someHeight(), OneOf("", OneOf(apps.Names()...)), OneOf(0, int64(x.number())), OneOf("", "&failed")))
	case kind != "application/":
		body = Envelope(OneOf[byte](0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 128), body)
		for method.IsStreamingClient() && OneIn(2) {
			body = append(body, Envelope(0, encode())...)
		}
	case OneIn(4) && len(body) < 2000:
		path += "?" + url.Values{"encoding": {codec}, "base64": {"1"}, "message": {base64.RawURLEncoding.EncodeToString(body)}, "compression": {OneOf("", "", "gzip")}}.Encode()
		verb, body = http.MethodGet, nil
	}
	r, _ := http.NewRequestWithContext(ctx, verb, "http://"+address+path, bytes.NewReader(body))
	r.Header.Set("Content-Type", kind+codec)
	if OneIn(5) {
		r.Header.Set("Connect-Timeout-Ms", fmt.Sprint(int64(x.number())))
		r.Header.Set("Grpc-Timeout", fmt.Sprint(x.upTo(99999999), OneOf("n", "u", "m", "H")))
	}
	if OneIn(20) {
		r.Header.Set(OneOf("Content-Encoding", "Grpc-Encoding", "Accept-Encoding", "Grpc-Accept-Encoding", "Range", "Expect"), OneOf("gzip", "bytes=-1,0-0", "100-continue"))
	}
	return r
}

// frames sends one connection's worth of HTTP/2 frames, most of them nearly right.
func (x *extremes) frames(address string) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(OneOf[time.Duration](20, 100, 400) * time.Millisecond))
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(socket, nil), hpack.NewEncoder(&block)
	framer.AllowIllegalWrites = true
	_, _ = io.WriteString(socket, http2.ClientPreface)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: OneOf[uint32](0, 1, 65535, 65535)})
	next, method := uint32(1), anyMethod()
	for range Dice.IntN(60) {
		stream := max(next-2*uint32(OneOf(1, 1, 1, 2, 3)), 1) % next
		switch Dice.IntN(12) {
		case 0, 1, 2, 3:
			block.Reset()
			method = OneOf(anyMethod(), nodeService.Methods().ByName("SubmitStream"))
			fields := [][2]string{{":method", OneOf("POST", "POST", "POST", "POST", "POST", "GET", "HEAD", "CONNECT", "OPTIONS")}, {":scheme", "http"}, {":authority", "a"},
				{":path", OneOf(methodPath(method), methodPath(method), methodPath(method), "/livez", "*")}, {"content-type", "application/grpc"}}
			if OneIn(4) {
				fields = append(fields, OneOf([2]string{"content-length", fmt.Sprint(x.number())}, [2]string{"connection", "close"}, [2]string{"expect", "100-continue"},
					[2]string{"trailer", "a"}, [2]string{"te", "x"}, [2]string{"a", strings.Repeat("b", 5000)}))
			}
			if stream = next; OneIn(8) && next > 1 { // trailers
				stream, fields = next-2, [][2]string{{"a", "b"}}
			} else {
				next += 2
			}
			for _, f := range fields {
				_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
			}
			cut := OneOf(block.Len(), block.Len(), block.Len()/2)
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes()[:cut], EndStream: OneIn(4), EndHeaders: cut == block.Len(), PadLength: uint8(OneOf(0, 255))})
			if cut < block.Len() {
				_ = framer.WriteContinuation(stream, true, block.Bytes()[cut:])
			}
		case 4, 5, 6, 7:
			m := dynamicpb.NewMessage(method.Input())
			x.fill(m, 0)
			b, _ := proto.Marshal(m)
			b = Envelope(0, b)
			_ = framer.WriteDataPadded(max(stream, 1), OneIn(2), b[:min(len(b), OneOf(3, 16000, 16000))], OneOf(nil, make([]byte, 255)))
		case 8:
			_ = framer.WriteRSTStream(max(stream, 1), http2.ErrCodeCancel)
		case 9:
			if OneIn(2) {
				_ = framer.WriteWindowUpdate(stream, uint32(x.number()))
			} else {
				_ = framer.WriteSettings(some(func() http2.Setting {
					return http2.Setting{ID: http2.SettingID(Dice.IntN(10)), Val: uint32(x.number())}
				})...)
			}
		case 10:
			time.Sleep(time.Duration(Dice.IntN(3000)) * time.Microsecond)
		default:
			if OneIn(4) {
				_ = framer.WriteRawFrame(http2.FrameType(Dice.IntN(18)), http2.Flags(x.number()), OneOf(0, stream, uint32(x.number())), make([]byte, x.upTo(17000)))
			}
		}
	}
	if OneIn(2) {
		_, _ = io.Copy(io.Discard, socket)
	}
}

var localFault = regexp.MustCompile(`(?m)^.*(panic|local fault|ALARM).*$`)

// A crowded machine can stall a network while its nodes start, so that alarm counts only once the attack has begun.
// The alarm of a split says that a quorum is late while somebody reports another result, which a faulty validator may.
var (
	stallAlarm = regexp.MustCompile(`ALARM: this node sees nothing commit`)
	splitAlarm = regexp.MustCompile(`ALARM: validators report different results`)
)

// logPanics sets the level at which net/http tells of a handler's panic.
func logPanics(nodes ...*Node) {
	for _, v := range nodes {
		v.Configure(func(c *config.Config) { c.Log.Level = slog.LevelDebug })
	}
}

// begin notes what the nodes have logged before the attack.
func (x *extremes) begin(nodes ...*Node) {
	x.logged = map[string][]byte{}
	for _, v := range nodes {
		path := v.Home.Path("node.log")
		x.logged[path] = []byte(ReadFile(v.T, path))
	}
}

func (x *extremes) wantNoFault(v *Node) (log []byte) {
	logs, _ := filepath.Glob(v.Home.Path("logs/*.log"))
	for _, path := range append(logs, v.Home.Path("node.log")) {
		log, _ = os.ReadFile(path)
		before, since := x.logged[path], bytes.TrimPrefix(log, x.logged[path])
		faults := append(slices.DeleteFunc(localFault.FindAll(before, -1), stallAlarm.Match), localFault.FindAll(since, -1)...)
		faults = slices.DeleteFunc(faults, splitAlarm.Match)
		for _, line := range faults[:min(len(faults), 3)] {
			v.T.Errorf("%s: %.3000s", v.Name, line)
		}
	}
	return log
}

// wantUndisturbed also fails if a node has had to take up any application a second time.
func (x *extremes) wantUndisturbed(nodes ...*Node) {
	for _, v := range nodes {
		if starts := bytes.Count(x.wantNoFault(v), []byte("application is running")); starts != len(v.Genesis.Applications) {
			v.T.Errorf("%s has taken up its applications %d times", v.Name, starts)
		}
	}
}

// Strangers call every method and view of a validator and of a follower with extreme values.
func TestExtremeRequestsEndNoNodeAndNoApplication(t *testing.T) {
	n := NewNetwork(t, 1, 0)
	n.EditGenesis(shortHeights)
	logPanics(n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	x := newExtremes(t, n)
	x.begin(n.Nodes...)
	ctx, cancel := context.WithTimeout(t.Context(), *ExtremeTime)
	defer cancel()
	var (
		tasks        sync.WaitGroup
		calls, conns atomic.Int64
	)
	tasks.Go(func() { x.followAndPay(ctx, n.Nodes[0]) })
	for i := range 48 {
		var protocols http.Protocols
		protocols.SetHTTP1(i%4 == 0)
		protocols.SetUnencryptedHTTP2(i%4 != 0)
		transport := &http.Transport{Protocols: &protocols}
		tasks.Go(func() {
			defer transport.CloseIdleConnections()
			for ctx.Err() == nil {
				if i%8 == 7 {
					x.frames(OneOf(n.Nodes...).API)
					conns.Add(1)
					continue
				}
				call, cancel := context.WithTimeout(ctx, OneOf[time.Duration](1, 30, 100, 300)*time.Millisecond)
				if reply, err := transport.RoundTrip(x.request(call, OneOf(n.Nodes...).API)); err == nil {
					_, _ = io.Copy(io.Discard, reply.Body)
					reply.Body.Close()
				}
				cancel()
				calls.Add(1)
			}
		})
	}
	tasks.Wait()
	t.Logf("%d calls and %d connections of raw frames, up to height %d", calls.Load(), conns.Load(), x.height.Load())
	if x.wantUndisturbed(n.Nodes...); !t.Failed() {
		AwaitReady(n.Nodes...)
		n.Nodes[1].AwaitHeight(format.Height(x.height.Load() + 10))
	}
}

// falsify changes one thing somewhere in a message.
func (x *extremes) falsify(m protoreflect.Message) {
	var set []protoreflect.FieldDescriptor
	m.Range(func(f protoreflect.FieldDescriptor, _ protoreflect.Value) bool { set = append(set, f); return true })
	if fields := m.Descriptor().Fields(); len(set) == 0 || OneIn(4) {
		if fields.Len() > 0 {
			x.set(m, fields.Get(Dice.IntN(fields.Len())), x.leg(OneOf(x.queries...), true), 1)
		}
		return
	}
	switch f := OneOf(set...); {
	case OneIn(6) || f.IsMap():
		m.Clear(f)
	case f.IsList():
		list := m.Mutable(f).List()
		switch i := Dice.IntN(list.Len()); {
		case OneIn(5):
			list.Append(list.Get(i))
		case OneIn(5):
			list.Truncate(i)
		case OneIn(5):
			list.Set(i, list.Get(Dice.IntN(list.Len())))
		case f.Message() != nil:
			x.falsify(list.Get(i).Message())
		case f.Kind() == protoreflect.BytesKind:
			list.Set(i, protoreflect.ValueOfBytes(x.spoil(list.Get(i).Bytes())))
		default:
			list.Set(i, x.scalar(f, format.Leg{}))
		}
	case f.Message() != nil:
		x.falsify(m.Mutable(f).Message())
	case f.Kind() == protoreflect.BytesKind:
		m.Set(f, protoreflect.ValueOfBytes(x.spoil(m.Get(f).Bytes())))
	default:
		m.Set(f, x.scalar(f, format.Leg{}))
	}
}

// fail answers a call with an error, in the form that its protocol wants or nearly so.
func (x *extremes) fail(w http.ResponseWriter, kind string) {
	detail := func() any {
		refusal := new(apiv1.Error)
		x.fill(refusal.ProtoReflect(), 0)
		refusal.Code = apiv1.ErrorCode(Dice.IntN(20))
		b, _ := proto.Marshal(refusal)
		name := OneOf("megablock.api.v1.Error", "megablock.api.v1.Error", "megablock.api.v1.Error", "google.protobuf.Any", "", "/")
		return OneOf[any](nil, map[string]any{}, map[string]any{"type": name, "value": base64.RawStdEncoding.EncodeToString(x.spoil(b))}, map[string]any{"type": name, "value": base64.RawStdEncoding.EncodeToString(b)}, map[string]any{"type": name, "value": base64.RawStdEncoding.EncodeToString(b)})
	}
	failure := OneOf[any](nil, []int{}, map[string]any{"code": OneOf("unavailable", "deadline_exceeded", "canceled", "code_99", ""), "details": some(detail)}, map[string]any{"details": []any{detail()}})
	if OneIn(10) {
		w.Header().Set(OneOf("Content-Encoding", "Connect-Content-Encoding", "Content-Length", "Trailer-", "Location"), OneOf("gzip", "0", "99999999999", "/"))
	}
	if strings.Contains(kind, "connect") {
		b, _ := json.Marshal(map[string]any{"error": failure, "metadata": OneOf[any](nil, map[string]any{"a": nil, "": []any{nil}})})
		w.Header().Set("Content-Type", kind)
		_, _ = w.Write(Envelope(OneOf[byte](2, 2, 2, 1, 3, 128), b))
		return
	}
	w.Header().Set("Content-Type", OneOf("application/json", "application/json", "application/json", kind, ""))
	w.WriteHeader(OneOf(200, 204, 304, 307, 400, 429, 503, 503, 999))
	_ = json.NewEncoder(w).Encode(failure)
}

// lie serves a node's replies, and falsifies some of their messages. It returns its URL.
func (x *extremes) lie(t *testing.T, address string) string {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols}
	t.Cleanup(transport.CloseIdleConnections)
	handler := func(w http.ResponseWriter, r *http.Request) {
		method := nodeService.Methods().ByName(protoreflect.Name(r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]))
		kind := r.Header.Get("Content-Type")
		if OneIn(5) {
			x.fail(w, kind)
			return
		}
		r = r.Clone(r.Context())
		r.RequestURI, r.URL.Scheme, r.URL.Host = "", "http", address
		reply, err := transport.RoundTrip(r)
		if err != nil {
			return
		}
		defer reply.Body.Close()
		falsified := func(b []byte) []byte {
			m := dynamicpb.NewMessage(method.Output())
			if reply.StatusCode != http.StatusOK || OneIn(3) || proto.Unmarshal(b, m) != nil {
				return b
			}
			for more := true; more; more = OneIn(2) {
				x.falsify(m)
			}
			b, _ = proto.Marshal(m)
			return b
		}
		w.Header().Set("Content-Type", reply.Header.Get("Content-Type"))
		w.WriteHeader(reply.StatusCode)
		if !strings.Contains(kind, "grpc") && !strings.Contains(kind, "connect") {
			b, _ := io.ReadAll(reply.Body)
			_, _ = w.Write(falsified(b))
			return
		}
		for prefix := make([]byte, 5); http.NewResponseController(w).Flush() == nil; {
			if _, err := io.ReadFull(reply.Body, prefix); err != nil {
				break
			}
			b := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
			_, _ = io.ReadFull(reply.Body, b)
			if prefix[0] == 0 {
				b = falsified(b)
			}
			_, _ = w.Write(Envelope(prefix[0], b))
		}
		for name, values := range reply.Trailer {
			w.Header()[http.TrailerPrefix+name] = values
		}
		for _, name := range []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"} {
			if value := reply.Header.Get(name); value != "" {
				w.Header().Set(http.TrailerPrefix+name, value)
			}
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	both := protocols
	both.SetHTTP1(true)
	server := &http.Server{Handler: http.HandlerFunc(handler), Protocols: &both, ReadHeaderTimeout: Patience}
	go server.Serve(listener) //nolint:errcheck // it ends by Close
	t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

// A node falsifies its replies to the Go client and to the command. Neither may crash, and each call ends with its context.
func TestExtremeRepliesEndNoClient(t *testing.T) {
	n := NewNetwork(t, 1)
	n.EditGenesis(shortHeights)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	x, v := newExtremes(t, n), n.Nodes[0]
	liar, home := x.lie(t, v.API), string(v.Home)
	Run(t, "keys", "new", "k", "--home", home)
	ctx, cancel := context.WithTimeout(t.Context(), *ExtremeTime)
	defer cancel()
	var (
		tasks           sync.WaitGroup
		calls, commands atomic.Int64
	)
	tasks.Go(func() { x.followAndPay(ctx, v) })
	for range 12 {
		tasks.Go(func() {
			for ctx.Err() == nil {
				c, err := client.New(client.Config{Genesis: n.Genesis, Endpoints: slices.Repeat([]client.Endpoint{{URL: liar, Validator: OneOf("", v.Name)}}, OneOf(1, 3, 30)), Retry: client.Retry{After: OneOf(0, 50*time.Millisecond), Tries: OneOf(1, 5)}})
				Check(t, err)
				var each sync.WaitGroup
				for range 24 {
					each.Go(func() {
						began := time.Now()
						what := x.callClient(ctx, c)
						if calls.Add(1); time.Since(began) > 20*time.Second {
							t.Errorf("%s outlasted its context by %v", what, time.Since(began))
						}
					})
				}
				each.Wait()
				c.Close()
			}
		})
	}
	for range 4 {
		tasks.Go(func() {
			for ctx.Err() == nil {
				args := strings.Fields(OneOf("status", "status", "status --wait", "block", fmt.Sprint("block ", x.near()), "query ledger supply", "query --call exchange quote 0 USD 5", "query --unproven ledger supply",
					"tx --from k oracle report 1 5 0", "tx --from k --dry-run oracle report 1 5 0, oracle report 1 5 0", fmt.Sprint("receipt ", x.id())) + OneOf("", " --json"))
				limit, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				out, err := exec.CommandContext(limit, Megablock(), append(args, "--home", home, "--node", liar, "--timeout", "500ms")...).CombinedOutput()
				if commands.Add(1); Crash.Match(out) || limit.Err() != nil || bytes.Contains(out, []byte("unknown command")) || len(out) > 16<<20 {
					t.Errorf("megablock %s: %v\n%.2500s", args, err, out[max(bytes.Index(out, []byte("panic: ")), 0):])
				}
				cancel()
			}
		})
	}
	tasks.Wait()
	t.Logf("%d calls and %d commands", calls.Load(), commands.Load())
}

func (x *extremes) callClient(ctx context.Context, c *client.Client) string {
	ctx, cancel := context.WithTimeout(ctx, 600*time.Millisecond)
	defer cancel()
	o, query := client.ReadOptions{Height: format.Height(OneOf(0, x.near()))}, x.leg(OneOf(x.queries...), false)
	switch Dice.IntN(9) {
	case 0:
		_, _ = c.Sync(ctx)
		return "Sync"
	case 1:
		_, _ = c.Lookup(ctx, x.id(), client.ReadOptions{})
		return "Lookup"
	case 2:
		_, _ = c.Megablock(ctx, !OneIn(4), o)
		return "Megablock"
	case 3:
		for _, err := range c.Megablocks(ctx, !OneIn(4), o) {
			if err != nil {
				break
			}
		}
		return "Megablocks"
	case 4:
		_, _ = c.Query(ctx, OneOf(client.Query{Application: query.App, Key: query.Call}, client.Query{Application: query.App, Call: query.Call}), o)
		return "Query"
	case 5:
		_, _ = c.DryRun(ctx, SignedBy(Alice, x.tx().Legs...), client.ReadOptions{})
		return "DryRun"
	case 6:
		_, _ = c.SubmitSigned(ctx, OneOf(x.tx(), x.txs.any()))
		return "SubmitSigned"
	}
	_, _ = c.Submit(ctx, SignedBy(Alice, x.tx().Legs...))
	return "Submit"
}
