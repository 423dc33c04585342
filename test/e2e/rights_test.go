package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	api "github.com/terntables/tern"
	benchapi "github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/secure"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The walk asks each node what it answers, and tries all of that as each of these
// callers. All requests are about the table "t".
var grants = map[string]api.Grants{
	"reader": {Read: []string{"t"}}, "writer": {Write: []string{"t"}}, "both": {Read: []string{"t"}, Write: []string{"t"}},
	"owner": {Admin: []string{"t"}}, "neighbour": {Admin: []string{rigTable}}, "monitor": {Monitor: true},
	"all-data": {Read: []string{"*"}, Write: []string{"*"}}, "admin": {Admin: []string{"*"}}, "revoked": {Admin: []string{"*"}},
	"follower": {Follow: []string{"t"}},
}

// Who may do what, beside nodes. It is written out here, apart from the code that decides.
const (
	admins    = "admin"
	monitors  = admins + " monitor"
	owners    = admins + " owner"
	followers = owners + " follower"
	updaters  = owners + " both all-data"
	readers   = updaters + " reader follower"
	writers   = updaters + " writer"
	users     = readers + " writer"
	bearers   = users + " neighbour monitor"
	strangers = "none wrong revoked"
	everyone  = bearers + " " + strangers
	nobody    = "-"
)

// allowed has all that is not for admins alone. Native calls with a dot are for nobody.
var allowed = map[string]string{
	"label": bearers, "trace": bearers, "timeline": bearers, "elapsed": bearers, "call-off": bearers, "renew-terms": bearers, "confirm-terms": bearers, "inquire": bearers, "tunnel": bearers,
	"directory": bearers, "history": bearers, "list-tables": bearers, "describe": users, "locate": users, "forward": users, "reassigned": users,
	"status":       monitors,
	"relay-groups": bearers, "relay-readings": bearers, "relay-write": writers,
	"unflushed": users, "last-drop": users, "reserve-timestamps": writers, "cluster-time": bearers, "departed": bearers,
	"read": readers, "reduce": readers, "write": writers, "put-if-absent": writers, "check-and-mutate": updaters, "modify": updaters,
	"create-table": owners, "alter-table": owners, "drop-table": owners, "drop-rows": owners, "list-drops": owners, "drop-ticket": owners,
	"call-off-drops": owners, "enable-stream": owners, "disable-stream": owners, "watch-stream": readers,
	"report-replica": followers, "get-replica": owners, "claim-replica": owners, "advance-replica": owners, "promote": owners, "consistency": users,
	"flush": owners, "compact": owners, "split": owners, "move": owners, "merge": owners,

	"Check": bearers, "List": bearers, "Watch": bearers, "ServerReflectionInfo": bearers, "PingAndWarm": bearers, "ListTables": bearers,
	"GetInstance": bearers, "ListInstances": bearers, "GetCluster": bearers, "ListClusters": bearers,
	"GetAppProfile": bearers, "ListAppProfiles": bearers, "CreateAppProfile": bearers, "UpdateAppProfile": bearers, "DeleteAppProfile": bearers,
	"GetTable": users, "SampleRowKeys": users, "GenerateConsistencyToken": users, "CheckConsistency": users,
	"ReadRows": readers, "MutateRow": writers, "MutateRows": writers, "CheckAndMutateRow": updaters, "ReadModifyWriteRow": updaters,
	"CreateTable": owners, "UpdateTable": owners, "DeleteTable": owners, "ModifyColumnFamilies": owners, "DropRowRange": owners,

	"GET /healthz": everyone, "GET /metrics": monitors,
	"GET /{$}": bearers, "GET /assets/": bearers, "GET /api/tables": bearers, "GET /api/rows": readers, "GET /api/plot": readers,

	"/v1/": bearers, "GET /v1/openapi.yaml": bearers, "GET /v1/writes/{secret}": everyone, "POST /v1/writes/{secret}": everyone,
	"GET /v1/tables/{table}/rows": readers, "GET /v1/tables/{table}/count": readers, "GET /v1/tables/{table}/series": readers,
	"GET /v1/tables/{table}/latest": readers, "POST /v1/tables/{table}/latest": readers, "POST /v1/tables/{table}/rows": writers,
}

// samples are requests that the gateway finds nothing wrong with. An empty one will do for the rest.
var samples = map[string]string{
	"PingAndWarm": `name:"$I"`, "ListTables": `parent:"$I"`, "CreateTable": `parent:"$I" table_id:"t" table{}`,
	"ReadRows": `table_name:"$T"`, "SampleRowKeys": `table_name:"$T"`, "MutateRow": `table_name:"$T" row_key:"k" mutations{delete_from_row{}}`,
	"MutateRows":         `table_name:"$T" entries{row_key:"k" mutations{delete_from_row{}}}`,
	"CheckAndMutateRow":  `table_name:"$T" row_key:"k" true_mutations{delete_from_row{}}`,
	"ReadModifyWriteRow": `table_name:"$T" row_key:"k" rules{family_name:"f" append_value:"v"}`,
	"GetTable":           `name:"$T"`, "DeleteTable": `name:"$T"`, "GenerateConsistencyToken": `name:"$T"`, "CheckConsistency": `name:"$T"`,
	"UpdateTable":          `table{name:"$T" deletion_protection:true} update_mask{paths:"deletion_protection"}`,
	"ModifyColumnFamilies": `name:"$T" modifications{id:"f" create{}}`, "DropRowRange": `name:"$T" row_key_prefix:"k"`,
	"CreateBackup": `parent:"$C" backup_id:"b" backup{source_table:"$T" $E}`, "CopyBackup": `parent:"$C" backup_id:"c" source_backup:"$B" $E`,
	"GetBackup": `name:"$B"`, "DeleteBackup": `name:"$B"`, "ListBackups": `parent:"$C"`, "RestoreTable": `parent:"$I" table_id:"t" backup:"$B"`,
	"UpdateBackup": `backup{name:"$B" $E} update_mask{paths:"expire_time"}`,
}

// verdict is what became of one try.
type verdict string

const (
	letIn    verdict = "let in"
	stranger verdict = "taken for a stranger"
	denied   verdict = "denied"
)

type walk struct {
	*rig
	callers map[string]api.Credentials

	mu    sync.Mutex
	tried map[string]bool // Guarded by mu.
}

func (w *walk) judge(n local.Node, what, caller, who string, got verdict, detail any) {
	want := denied
	if caller == "node" || slices.Contains(strings.Fields(who), caller) {
		want = letIn
	} else if slices.Contains(strings.Fields(strangers), caller) {
		want = stranger
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tried[what] = true; got != want {
		w.Errorf("%s of %s: %q was %s, and should be %s: %.200v", what, n.Name, caller, got, want, detail)
	}
}

func (r *rig) token(name string, g api.Grants) api.Credentials {
	c, err := r.Credentials()
	r.must(err)
	c.Token, err = r.client.CreateToken(r.ctx, name, g)
	r.must(err)
	return c
}

func (r *rig) poolOf(c api.Credentials) *rpc.Pool {
	pool := rpc.NewPool(secure.Credentials(c).Over(rpc.TCP{}))
	r.Cleanup(pool.Close)
	return pool
}

func (r *rig) gatewayOf(n local.Node, c api.Credentials) *grpc.ClientConn {
	conn, err := benchapi.DialGateway(n.Bigtable, c)
	r.must(err)
	r.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestEveryCallAndPageIsClosedToThoseWithoutTheRight(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 2, MasterArgs: []string{"--pprof"}, ServerArgs: []string{"--pprof"}, StoreArgs: []string{"--pprof"}})
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "t", Families: []api.Family{{Name: "f"}}, Protected: true}))
	w := &walk{rig: r, callers: map[string]api.Credentials{"node": r.AsNode()}, tried: map[string]bool{}}
	for name, g := range grants {
		w.callers[name] = r.token(name, g)
	}
	w.callers["none"] = api.Credentials{TLS: w.callers["admin"].TLS}
	w.callers["wrong"] = api.Credentials{TLS: w.callers["admin"].TLS, Token: w.callers["admin"].Token + "A"}
	pools := map[string]*rpc.Pool{}
	for name, c := range w.callers {
		pools[name] = r.poolOf(c)
	}
	// The revoked token keeps the connections that it had while it was good.
	for _, addr := range r.Seeds() {
		_, err := wire.GetDirectory.Call(r.ctx, pools["revoked"], addr, &rpc.None{})
		r.must(err)
	}
	r.must(r.client.RevokeToken(r.ctx, "revoked"))
	revoked := time.Now()
	for _, n := range r.Nodes {
		eventually(t, n.Name+" has heard", func() bool { got, _ := w.visit(n, w.callers["revoked"], "GET /metrics"); return got == stranger })
	}
	t.Logf("every node refused the token %v after it was revoked", time.Since(revoked))

	var walking sync.WaitGroup
	for _, name := range []string{"master-1", "server-1", "server-2", "store-1"} {
		n := r.node(name)
		walking.Go(func() { w.calls(n, pools) })
		walking.Go(func() { w.pages(n) })
		if n.Bigtable != "" { // One of the two must forward.
			walking.Go(func() { w.gateway(n) })
		}
	}
	walking.Wait()
	for _, what := range slices.Concat(slices.Collect(maps.Keys(allowed)), slices.Collect(maps.Keys(samples))) {
		if !w.tried[what] {
			t.Errorf("the walk never came to %s", what)
		}
	}
	t.Logf("tried %d calls and pages as %d callers", len(w.tried), len(w.callers))
}

func (w *walk) calls(n local.Node, pools map[string]*rpc.Pool) {
	table, err := wire.Describe.Call(w.ctx, pools["node"], w.Seeds()[0], &wire.TableName{Name: "t"})
	w.must(err)
	methods, err := rpc.Methods.Call(w.ctx, pools["node"], n.Addr, &rpc.None{})
	w.must(err)
	for _, method := range *methods {
		who := cmp.Or(allowed[method], admins)
		if strings.Contains(method, ".") {
			who = nobody
		}
		for caller, pool := range pools {
			if caller == "node" && who == nobody {
				continue // The cluster's own running shows that they get through.
			}
			var err error // The first of these that can be parsed is the one that counts.
			for _, request := range []any{map[any]any{"Name": "t", "Table": table.ID, 1: table.ID}, map[any]any{"Name": "t"}, nil} {
				if err = callOnce(w.ctx, pool, n.Addr, method, request); !strings.Contains(fmt.Sprint(err), "malformed "+method+" request") {
					break
				}
			}
			got := cmp.Or(map[errs.Kind]verdict{errs.Unauthenticated: stranger, errs.Denied: denied}[errs.KindOf(err)], letIn)
			if n.Role == local.Store && caller != "node" { // It knows no token at all.
				w.judge(n, method, "none", nobody, got, caller)
			} else {
				w.judge(n, method, caller, who, got, err)
			}
		}
	}
}

func callOnce(ctx context.Context, pool *rpc.Pool, addr, method string, request any) error {
	call, err := rpc.Stream[any](method).Open(ctx, pool, addr, &request)
	for errs.Is(err, errs.Unreachable) && errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		call, err = rpc.Stream[any](method).Open(ctx, pool, addr, &request) // A handshake that ran out of time is no verdict.
	}
	if err != nil {
		return err
	}
	defer call.Close()
	_, err = call.Recv()
	return err
}

func (w *walk) pages(n local.Node) {
	_, patterns := w.visit(n, w.AsNode(), "GET /pages")
	for _, pattern := range append(strings.Split(strings.TrimSpace(patterns), "\n"), "GET /no/such/page") {
		for caller, c := range w.callers {
			got, body := w.visit(n, c, pattern)
			if caller == "node" && strings.Contains(pattern, "/v1/tables/") { // As at the gateway, a certificate is worth nothing.
				caller = "none"
			}
			w.judge(n, pattern, caller, cmp.Or(allowed[pattern], admins), got, body)
			if strings.HasSuffix(pattern, "{secret}") && !strings.Contains(body, "waiting for no such write") {
				w.Errorf("a made-up secret gets %q the answer %s", caller, body)
			}
			if reads := caller == "node" || slices.Contains(strings.Fields(readers), caller); pattern == "GET /api/tables" && strings.Contains(body, `"t"`) != reads {
				w.Errorf("%q is shown the tables %s", caller, body)
			}
		}
	}
}

func (r *rig) visit(n local.Node, c api.Credentials, pattern string) (_ verdict, body string) {
	method, path, _ := strings.Cut(pattern, "/")
	path = regexp.MustCompile(`\{.*?\}`).ReplaceAllString(strings.NewReplacer("{table}", "t", "{secret}", "s").Replace(path), "")
	url := certs.Scheme(c.TLS) + "://" + n.HTTP + "/" + path + "?table=t&seconds=" + map[bool]string{true: "0.01", false: "1"}[strings.HasSuffix(path, "/trace")]
	request, err := http.NewRequestWithContext(r.ctx, strings.TrimSpace(method), url, nil)
	r.must(err)
	if len(pattern)%2 == 0 { // Either way should do for any page.
		request.SetBasicAuth("anyone", c.Token)
	} else {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := new(http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}).RoundTrip(request)
	r.must(err)
	defer func() { _ = response.Body.Close() }()
	data, _ := io.ReadAll(response.Body)
	return cmp.Or(map[int]verdict{http.StatusUnauthorized: stranger, http.StatusForbidden: denied}[response.StatusCode], letIn), string(data)
}

func (w *walk) gateway(n local.Node) {
	conns := map[string]*grpc.ClientConn{}
	for caller, c := range w.callers {
		conns[caller] = w.gatewayOf(n, c)
	}
	for _, m := range w.grpcMethods(conns["admin"]) {
		if err := w.invoke(conns["none"], m); grpcstatus.Code(err) == codes.Unimplemented && strings.Contains(err.Error(), "it has no") {
			continue // Nothing is registered for it.
		}
		name := string(m.Name())
		for caller, conn := range conns {
			err := w.invoke(conn, m)
			got := cmp.Or(map[codes.Code]verdict{codes.Unauthenticated: stranger, codes.PermissionDenied: denied}[grpcstatus.Code(err)], letIn)
			if caller == "node" { // A certificate is worth nothing here.
				caller = "none"
			}
			w.judge(n, name, caller, cmp.Or(allowed[name], admins), got, fmt.Sprint(err, " (has it a sample?)"))
		}
	}
}

func (w *walk) grpcMethods(conn *grpc.ClientConn) (all []protoreflect.MethodDescriptor) {
	stream, err := reflection.NewServerReflectionClient(conn).ServerReflectionInfo(w.ctx)
	w.must(err)
	w.must(errors.Join(stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}), stream.CloseSend()))
	reply, err := stream.Recv()
	w.must(err)
	for _, service := range reply.GetListServicesResponse().GetService() {
		d, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.Name))
		w.must(err)
		for methods, i := d.(protoreflect.ServiceDescriptor).Methods(), 0; i < methods.Len(); i++ {
			all = append(all, methods.Get(i))
		}
	}
	return all
}

func (w *walk) invoke(conn *grpc.ClientConn, m protoreflect.MethodDescriptor) error {
	const instance = "projects/p/instances/i"
	sample := strings.NewReplacer("$I", instance, "$T", instance+"/tables/t", "$C", instance+"/clusters/c", "$B", instance+"/clusters/c/backups/b",
		"$E", fmt.Sprintf("expire_time{seconds:%d}", time.Now().Add(24*time.Hour).Unix())).Replace(samples[string(m.Name())])
	request := dynamicpb.NewMessage(m.Input())
	w.must(prototext.Unmarshal([]byte(sample), request))
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", m.Parent().FullName(), m.Name()))
	w.must(err)
	_ = stream.SendMsg(request) // Receiving tells why it failed.
	return stream.RecvMsg(dynamicpb.NewMessage(m.Output()))
}

func TestOnlyNodesAreTunnelledToAStorageNode(t *testing.T) {
	r := newRig(t, local.Options{Secure: true})
	store := r.Nodes[slices.IndexFunc(r.Nodes, func(n local.Node) bool { return n.Role == local.Store })]
	node, admin := r.poolOf(r.AsNode()), r.poolOf(r.token("admin", grants["admin"]))
	tunnelled := func(pool *rpc.Pool, via string) bool {
		call, err := rpc.Tunnel.Open(r.ctx, pool, via, &store.Addr)
		if err != nil {
			return false
		}
		defer call.Close()
		_, err = call.Recv()
		return err == nil
	}
	for _, n := range r.Nodes {
		eventually(t, n.Name+" tunnels a node", func() bool { return tunnelled(node, n.Addr) })
		if tunnelled(admin, n.Addr) {
			t.Errorf("%s has tunnelled a client to %s", n.Name, store.Name)
		}
	}
}
