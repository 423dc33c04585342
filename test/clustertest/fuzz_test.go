package clustertest_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/fxamacker/cbor/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/console"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/clustertest"
)

// The fuzzers here send their bytes through the sockets of a cluster in this process,
// to every handler that it has. A sound request may do all the harm that it is meant
// to, so they ask only that no node panics, runs out of memory or stops answering.

// fuzzTimeout is for one input. A call may rightly wait for ever.
const fuzzTimeout = 50 * time.Millisecond

// mute outlives the set-up of a fuzzer, after which its own methods may not be called.
type mute struct{ *testing.F }

func (mute) Output() io.Writer              { return io.Discard }
func (mute) Log(...any)                     {}
func (mute) Logf(string, ...any)            {}
func (mute) Helper()                        {}
func (mute) Errorf(format string, a ...any) { panic(fmt.Sprintf(format, a...)) }

func startFuzzed(f *testing.F) *rig {
	r := startUnder(f.Context(), mute{f}, clustertest.Options{Servers: 1})
	r.must(r.create("target", key(5)).Apply(r.ctx, key(1), tern.Put("f", []byte("q"), 1000, []byte("value"))))
	return r
}

// allSamples is samples, with those for backups and a storage node. They name the node's disk by a stand-in.
func (r *rig) allSamples() (map[string]any, storerpc.Node, storerpc.To) {
	mirror, err := r.Registry.MirrorStores(r.ctx)
	r.must(err)
	stores := mirror.All()
	store := storerpc.NodeOf(stores[0])
	disk := storerpc.To{Disk: strings.Repeat("D", len(store.Disk))} // Each run has another.
	file := ids.File{Volume: 1, Writer: 1 << 20, Seq: 1}
	sorted, segment := storefmt.Sorted(file), storefmt.Segment(file, 0)
	copying := storerpc.CopyRequest{To: disk, Name: segment, First: 1, Limit: 100, Sources: []storerpc.Node{{To: disk}}}
	samples := r.samples()
	for method, request := range map[string]any{
		string(storerpc.Append): storerpc.WriteRequest{To: disk, Name: segment, Run: stores[0].Run}, string(storerpc.Put): storerpc.WriteRequest{To: disk, Name: sorted},
		string(storerpc.Ping): storerpc.WriteRequest{To: disk, Name: segment, Run: stores[0].Run},
		string(storerpc.Read): storerpc.ReadRequest{To: disk, Name: segment, Offset: 1, Bytes: 1 << 16}, string(storerpc.Verify): copying, string(storerpc.Mend): copying,
		string(storerpc.Carry): storerpc.CarryRequest{To: disk, Run: stores[0].Run, Extents: []storerpc.Extent{{Name: segment, Offset: 1, Data: []byte{1}}}},
		string(storerpc.Fence): storerpc.FenceRequest{To: disk, Name: storefmt.Segment(ids.File{Writer: 1 << 21}, 0)},
		string(storerpc.List):  storerpc.ListRequest{To: disk, Volume: 1}, string(storerpc.Usage): disk, string(storerpc.Probe): disk,
		string(storerpc.Delete):   storerpc.DeleteRequest{To: disk, Names: []storefmt.Name{sorted}},
		string(wire.CreateToken):  access.Token{Name: "t", Grants: access.Grants{Read: []string{"*"}}},
		string(wire.CreateBackup): wire.CreateBackupRequest{Name: "b", Table: "target", Expires: 1 << 60},
		string(wire.ReadBackup):   wire.ReadBackupRequest{Name: "b", ID: 9, Range: keys.Single(key(1))},
		string(wire.CheckHistory): wire.HistoryRequest{Seen: r.Registry.Seen()},
		string(wire.RestoreTable): wire.RestoreTableRequest{Name: "other", Backup: "b"},
	} {
		samples[method] = request
	}
	return samples, store, disk
}

func FuzzCalls(f *testing.F) {
	r := startFuzzed(f)
	samples, store, disk := r.allSamples()
	var targets [][2]string
	for _, addr := range []string{r.Masters[0].Addr, r.Servers[0].Addr, store.Addr} {
		methods, err := rpc.Methods.Call(r.ctx, r.pool, addr, &rpc.None{})
		r.must(err)
		for _, method := range *methods {
			if samples[method] == nil {
				samples[method] = map[string]any{"Name": "other"}
			}
			f.Add(uint8(len(targets)), codec.Marshal(samples[method]), []byte("a message"))
			targets = append(targets, [2]string{addr, method})
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, request, message []byte) {
		request = bytes.ReplaceAll(request, []byte(disk.Disk), []byte(store.Disk))
		if second(cbor.Marshal(verbatim(request))) != nil {
			return // The fuzzers of rpc and codec see to those.
		}
		addr, method := targets[int(which)%len(targets)][0], targets[int(which)%len(targets)][1]
		ctx, cancel := context.WithTimeout(t.Context(), fuzzTimeout)
		defer cancel()
		if call, err := rpc.Stream[verbatim](method).Open(ctx, r.pool, addr, new(verbatim(request))); err == nil {
			if slices.Contains([]string{string(storerpc.Append), string(storerpc.Put), string(storerpc.Ping)}, method) {
				_, _ = call.Send(message), call.Send()
			}
			_, _ = call.Recv()
			call.Close()
		}
		if _, err := rpc.Methods.Call(t.Context(), r.pool, addr, &rpc.None{}); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzPages(f *testing.F) {
	r, mux := startFuzzed(f), http.NewServeMux()
	console.Mount(mux, client.New(r.pool, r.Seeds()), nil)
	for _, page := range []string{"", "assets/../index.html", "api/overview", "api/heat", "api/events", "api/tablets", "api/rows"} {
		f.Add("/"+page, `table=target&key=\x30&scale=1&before=1&kind=admin&start=0&end=1&prefix=00`)
	}
	f.Fuzz(func(t *testing.T, path, query string) {
		ctx, cancel := context.WithTimeout(t.Context(), fuzzTimeout)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		request.URL.Path, request.URL.RawQuery = path, query
		mux.ServeHTTP(httptest.NewRecorder(), request)
	})
}

// gatewaySamples returns each method of the Bigtable API, with a request.
func gatewaySamples(f testing.TB) (paths []string, requests []proto.Message) {
	const mutations = `{set_cell{family_name:"f" timestamp_micros:1000 value:"v"}}`
	samples := map[protoreflect.Name]string{
		"ReadRows": `table_name:"$T" rows{row_keys:"a" row_ranges{start_key_open:"0" end_key_closed:"1"}} rows_limit:2 reversed:true
			filter{chain{filters{interleave{filters{value_regex_filter:"v.*"} filters{cells_per_row_limit_filter:1}}}
			filters{condition{predicate_filter{timestamp_range_filter{end_timestamp_micros:2000}} true_filter{apply_label_transformer:"l"}}}}}`,
		"SampleRowKeys": `table_name:"$T"`, "MutateRow": `table_name:"$T" row_key:"k" mutations` + mutations,
		"MutateRows":         `table_name:"$T" entries{row_key:"k" mutations{delete_from_column{family_name:"f" time_range{}}} mutations` + mutations + `}`,
		"CheckAndMutateRow":  `table_name:"$T" row_key:"k" predicate_filter{column_range_filter{family_name:"f"}} true_mutations` + mutations,
		"ReadModifyWriteRow": `table_name:"$T" row_key:"n" rules{family_name:"f" increment_amount:1}`,
		"CreateTable": `parent:"$I" table_id:"other" initial_splits{key:"m"} table{column_families{key:"f" value{gc_rule{union{rules{max_age{seconds:9}}}}}}
			column_families{key:"s" value{value_type{aggregate_type{input_type{int64_type{}} sum{}}}}}}`,
		"GetTable": `name:"$T"`, "ListTables": `parent:"$I" page_size:1`, "DeleteTable": `name:"$I/tables/other"`, "DropRowRange": `name:"$T" row_key_prefix:"k"`,
		"UpdateTable":          `table{name:"$T" deletion_protection:true} update_mask{paths:"deletion_protection"}`,
		"ModifyColumnFamilies": `name:"$T" modifications{id:"g" create{gc_rule{max_num_versions:1}}}`,
		"CreateBackup":         `parent:"$I/clusters/c" backup_id:"b" backup{source_table:"$T" expire_time{seconds:1}}`,
		"ListBackups":          `parent:"$I/clusters/c"`, "RestoreTable": `parent:"$I" table_id:"r" backup:"$I/clusters/c/backups/b"`,
	}
	for _, service := range []protoreflect.ServiceDescriptor{
		bigtablepb.File_google_bigtable_v2_bigtable_proto.Services().Get(0), adminpb.File_google_bigtable_admin_v2_bigtable_table_admin_proto.Services().Get(0),
	} {
		for i := range service.Methods().Len() {
			m := service.Methods().Get(i)
			request := dynamicpb.NewMessage(m.Input())
			text := strings.NewReplacer("$T", "projects/p/instances/i/tables/target", "$I", "projects/p/instances/i").Replace(samples[m.Name()])
			if err := prototext.Unmarshal([]byte(text), request); err != nil {
				f.Fatal(err)
			}
			requests = append(requests, request)
			paths = append(paths, fmt.Sprintf("/%s/%s", service.FullName(), m.Name()))
		}
	}
	return paths, requests
}

func FuzzGateway(f *testing.F) {
	conn := startFuzzed(f).gateway()
	paths, requests := gatewaySamples(f)
	for i, request := range requests {
		encoded, _ := proto.Marshal(request)
		f.Add(uint8(i), encoded)
	}
	f.Fuzz(func(t *testing.T, method uint8, encoded []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), fuzzTimeout)
		defer cancel()
		request := new(emptypb.Empty)
		request.ProtoReflect().SetUnknown(encoded) // Which is sent as it is.
		_ = conn.Invoke(ctx, paths[int(method)%len(paths)], request, new(emptypb.Empty))
		ping := &bigtablepb.PingAndWarmRequest{Name: "projects/p/instances/i"}
		if _, err := bigtablepb.NewBigtableClient(conn).PingAndWarm(t.Context(), ping, grpc.WaitForReady(true)); err != nil {
			t.Fatal(err)
		}
	})
}
