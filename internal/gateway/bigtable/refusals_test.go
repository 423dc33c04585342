package bigtable

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

// These tests have a gateway and no cluster.
func serveNothing(t *testing.T) *user { return serve(t, []string{"127.0.0.1:1"}) }

// request parses the text form of a call's request, in which T stands for the
// full name of a table and I for that of an instance.
func request(t *testing.T, call, text string) (method string, req proto.Message) {
	service := pb.Bigtable_ServiceDesc.ServiceName
	if !slices.Contains(dataCalls, call) {
		service = adminpb.BigtableTableAdmin_ServiceDesc.ServiceName
	}
	found := must(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service + "." + call)))(t)
	req = must(protoregistry.GlobalTypes.FindMessageByName(found.(protoreflect.MethodDescriptor).Input().FullName()))(t).New().Interface()
	text = strings.NewReplacer(":T", fmt.Sprintf(":%q", fullName("t")), ":I", fmt.Sprintf(":%q", instance)).Replace(text)
	testkit.Check(t, prototext.Unmarshal([]byte(text), req))
	return "/" + service + "/" + call, req
}

func TestBadRequestsAreRefusedAtOnce(t *testing.T) {
	const (
		bad, missing = codes.InvalidArgument, codes.Unimplemented

		write  = `table_name:T row_key:"r" `
		addTo  = `column_qualifier{raw_value:"q"} timestamp{raw_timestamp_micros:0} `
		create = `parent:I table_id:"t" `
	)
	deep := strings.Repeat(`chain{filters{} filters{`, 100) + strings.Repeat(`}}`, 100)
	rule := func(r string) string { return create + `table{column_families{key:"f" value{gc_rule{` + r + `}}}}` }
	u := serveNothing(t)
	for _, c := range []struct {
		call, text string
		want       codes.Code
	}{
		{"PingAndWarm", `name:I`, codes.OK},
		{"PingAndWarm", `name:T`, bad},
		{"ReadRows", `table_name:"t"`, bad},
		{"ReadRows", `authorized_view_name:"v"`, missing},
		{"ReadRows", `materialized_view_name:"v"`, missing},
		{"ReadRows", `table_name:T request_stats_view:9`, missing},
		{"ReadRows", `table_name:T rows_limit:-1`, bad},
		{"ReadRows", `table_name:T rows{row_keys:""}`, bad},
		{"ReadRows", `table_name:T rows{row_ranges{start_key_closed:"b" end_key_open:"a"}}`, bad},
		{"ReadRows", `table_name:T reversed:true rows{row_ranges{start_key_open:"b" end_key_closed:"a"}}`, bad},
		{"ReadRows", `table_name:T filter{pass_all_filter:false}`, bad},
		{"ReadRows", `table_name:T filter{sink:false}`, bad},
		{"ReadRows", `table_name:T filter{chain{filters{}}}`, bad},
		{"ReadRows", `table_name:T filter{value_regex_filter:"\xff("}`, bad},
		{"ReadRows", `table_name:T filter{` + deep + `}`, bad},
		{"ReadRows", `table_name:T filter{value_regex_filter:"` + strings.Repeat("x", 20480) + `"}`, bad},
		{"SampleRowKeys", `materialized_view_name:"v"`, missing},
		{"MutateRow", write, bad},
		{"MutateRow", write + `mutations{}`, bad},
		{"MutateRow", `table_name:T mutations{delete_from_row{}}`, bad},
		{"MutateRow", `table_name:T row_key:"` + strings.Repeat("k", 4097) + `" mutations{delete_from_row{}}`, bad},
		{"MutateRow", write + `mutations{set_cell{timestamp_micros:1500}}`, bad},
		{"MutateRow", write + `mutations{set_cell{timestamp_micros:-1000}}`, bad},
		{"MutateRow", write + `mutations{delete_from_column{time_range{end_timestamp_micros:1}}}`, bad},
		{"MutateRow", write + `mutations{delete_from_column{time_range{start_timestamp_micros:2000 end_timestamp_micros:1000}}}`, bad},
		{"MutateRow", write + `mutations{add_to_cell{}}`, bad},
		{"MutateRow", write + `mutations{merge_to_cell{}}`, bad},
		{"MutateRow", write + `mutations{add_to_cell{` + addTo + `}}`, bad},
		{"MutateRow", write + `mutations{add_to_cell{` + addTo + `input{string_value:"1"}}}`, bad},
		{"MutateRow", write + `mutations{add_to_cell{column_qualifier{raw_value:""} timestamp{raw_timestamp_micros:-1} input{int_value:1}}}`, bad},
		{"MutateRow", write + `mutations{merge_to_cell{` + addTo + `input{bytes_value:"short"}}}`, bad},
		{"MutateRow", write + `mutations{add_to_cell{` + addTo + `input{int_value:1}}} idempotency{token:"12345678"}`, missing},
		{"MutateRows", `table_name:T`, bad},
		{"MutateRows", `table_name:T entries{row_key:"r" ` + strings.Repeat(`mutations{} `, 100_001) + `}`, bad},
		{"CheckAndMutateRow", write, bad},
		{"CheckAndMutateRow", write + `true_mutations{delete_from_row{}} false_mutations{}`, bad},
		{"ReadModifyWriteRow", write, bad},
		{"ReadModifyWriteRow", write + `rules{family_name:"f"}`, bad},
		{"CreateTable", `parent:I table_id:"-t"`, bad},
		{"CreateTable", create + `initial_splits{}`, bad},
		{"CreateTable", create + `table{granularity:MICROS}`, missing},
		{"CreateTable", create + `table{change_stream_config{}}`, missing},
		{"CreateTable", create + `table{automated_backup_policy{}}`, missing},
		{"CreateTable", create + `table{tiered_storage_config{}}`, missing},
		{"CreateTable", create + `table{row_key_schema{}}`, missing},
		{"CreateTable", create + `table{column_families{key:"f" value{value_type{aggregate_type{}}}}}`, bad},
		{"CreateTable", create + `table{column_families{key:"f" value{value_type{aggregate_type{sum{} input_type{string_type{}}}}}}}`, bad},
		{"CreateTable", create + `table{column_families{key:"f" value{value_type{aggregate_type{hllpp_unique_count{}}}}}}`, missing},
		{"CreateTable", create + `table{column_families{key:"a b"}}`, bad},
		{"CreateTable", rule(`max_num_versions:0`), bad},
		{"CreateTable", rule(`union{rules{max_age{nanos:5}}}`), bad},
		{"CreateTable", rule(strings.Repeat(`union{rules{`, 50) + strings.Repeat(`}}`, 50)), bad},
		{"GetTable", `name:T view:ENCRYPTION_VIEW`, missing},
		{"ListTables", `parent:I page_size:-1`, bad},
		{"ListTables", `parent:I page_token:"?"`, bad},
		{"UpdateTable", ``, bad},
		{"UpdateTable", `update_mask{paths:"deletion_protection"}`, bad},
		{"UpdateTable", `table{name:T} update_mask{paths:"*"}`, bad},
		{"UpdateTable", `table{name:T} update_mask{paths:["deletion_protection","change_stream_config.retention_period"]}`, missing},
		{"ModifyColumnFamilies", `name:T`, bad},
		{"ModifyColumnFamilies", `name:T modifications{id:"f" drop:false}`, bad},
		{"ModifyColumnFamilies", `name:T modifications{id:"f" update{} update_mask{paths:"colour"}}`, bad},
		{"DropRowRange", `name:T`, bad},
		{"DropRowRange", `name:T row_key_prefix:""`, bad},
		{"CreateBackup", `parent:I backup_id:"b" backup{source_table:T}`, bad},
		{"CreateBackup", `parent:"` + instance + `/clusters/c" backup_id:"b" backup{source_table:T}`, bad},
		{"CreateBackup", `backup{backup_type:HOT}`, missing},
		{"UpdateBackup", `backup{name:"` + instance + `/clusters/c/backups/b"}`, bad},
		{"GetBackup", `name:"` + instance + `/clusters/c/backups/a/b"`, bad},
		{"ListBackups", `parent:"` + instance + `/clusters/-" page_token:"?"`, bad},
		{"RestoreTable", `parent:I table_id:"t"`, bad},
		{"CheckConsistency", `name:T data_boost_read_local_writes{}`, missing},
	} {
		method, req := request(t, c.call, c.text)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		wantCode(t, fmt.Sprintf("%s %.150s", c.call, c.text), u.conn.Invoke(ctx, method, req, new(emptypb.Empty)), c.want)
		cancel()
	}
}

// messagesIn returns m and every message within it, maps aside.
func messagesIn(m protoreflect.Message) []protoreflect.Message {
	all := []protoreflect.Message{m}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range v.List().Len() {
				all = append(all, messagesIn(v.List().Get(i).Message())...)
			}
		default:
			all = append(all, messagesIn(v.Message())...)
		}
		return true
	})
	return all
}

func TestUnknownFieldsAreRefusedWhereverTheyAre(t *testing.T) {
	const mutations = `mutations{set_cell{}} mutations{delete_from_column{time_range{}}} mutations{delete_from_family{}}
		mutations{delete_from_row{}} idempotency{start_time{}}`
	u := serveNothing(t)
	for call, text := range map[string]string{
		"ReadRows":      `table_name:T rows{row_ranges{}} filter{condition{true_filter{value_range_filter{}}}}`,
		"SampleRowKeys": `table_name:T row_range{}`,
		"MutateRow":     `table_name:T row_key:"r" ` + mutations,
		"MutateRows":    `table_name:T entries{row_key:"r" ` + mutations + `}`,
		"CreateTable":   `parent:I table_id:"t" table{} initial_splits{key:"k"}`,
	} {
		method, req := request(t, call, text)
		for _, m := range messagesIn(req.ProtoReflect()) {
			m.SetUnknown([]byte{0xf8, 0x7f, 1}) // Field 2047 is 1.
			var reply pb.MutateRowsResponse
			err := u.conn.Invoke(t.Context(), method, req, &reply)
			if err == nil && len(reply.Entries) == 1 {
				err = status.ErrorProto(reply.Entries[0].Status)
			}
			wantCode(t, fmt.Sprint(call, " ", m.Descriptor().Name()), err, codes.Unimplemented)
			m.SetUnknown(nil)
		}
	}
}

func TestOtherCallsSayThatTheyAreUnimplemented(t *testing.T) {
	u := serveNothing(t)
	methods := []string{adminpb.BigtableInstanceAdmin_CreateInstance_FullMethodName, pb.Bigtable_ExecuteQuery_FullMethodName, pb.Bigtable_ReadChangeStream_FullMethodName}
	for _, service := range []grpc.ServiceDesc{pb.Bigtable_ServiceDesc, adminpb.BigtableTableAdmin_ServiceDesc} {
		for _, m := range service.Methods {
			if !slices.Contains(dataCalls, m.MethodName) && !slices.Contains(adminCalls, m.MethodName) {
				methods = append(methods, "/"+service.ServiceName+"/"+m.MethodName)
			}
		}
	}
	for _, method := range methods {
		err := u.conn.Invoke(t.Context(), method, new(emptypb.Empty), new(emptypb.Empty))
		if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), "Tern does not implement") {
			t.Errorf("%s: %v", method, err)
		}
	}
}

func TestHealthAndReflection(t *testing.T) {
	u := serveNothing(t)
	health := grpc_health_v1.NewHealthClient(u.conn)
	for _, service := range []string{"", "google.bigtable.v2.Bigtable"} {
		got := must(health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: service}))(t)
		testkit.Equal(t, "health of "+service, got.Status, grpc_health_v1.HealthCheckResponse_SERVING)
	}
	stream := must(grpc_reflection_v1.NewServerReflectionClient(u.conn).ServerReflectionInfo(t.Context()))(t)
	testkit.Check(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
	}))
	if got := must(stream.Recv())(t).String(); !strings.Contains(got, "BigtableTableAdmin") {
		t.Errorf("services: %s", got)
	}
}

// B650. Stock clients retry UNAVAILABLE, and some no other code. Programs retry the other changes themselves, by ABORTED.
func TestCallsThatWereNeverSentAreRefusedUnderACodeThatIsRetried(t *testing.T) {
	u := serveNothing(t)
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, c := range []struct {
		call, text string
		want       codes.Code
	}{
		{"MutateRow", `table_name:T row_key:"r" mutations{delete_from_row{}}`, codes.Unavailable},
		{"MutateRow", `table_name:T row_key:"r" mutations{set_cell{family_name:"f"}}`, codes.Unavailable},
		{"MutateRow", "table_name:T " + addOne("r", "sum"), codes.Unavailable},
		{"MutateRows", `table_name:T entries{row_key:"r" mutations{delete_from_row{}}}`, codes.Unavailable},
		{"MutateRows", `table_name:T entries{row_key:"r" mutations{set_cell{family_name:"f"}}}`, codes.Unavailable},
		{"CheckAndMutateRow", `table_name:T row_key:"r" true_mutations{delete_from_row{}}`, codes.Aborted},
		{"ReadModifyWriteRow", `table_name:T row_key:"r" rules{increment_amount:1}`, codes.Aborted},
	} {
		method, req := request(t, c.call, c.text)
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			defer cancel()
			var reply pb.MutateRowsResponse
			got := status.Convert(u.conn.Invoke(ctx, method, req, &reply))
			if len(reply.Entries) == 1 {
				got = status.FromProto(reply.Entries[0].Status)
			}
			if got.Code() != c.want || len(got.Details()) != 2 || !notApplied(got.Err()) {
				t.Errorf("%s of %s: got %v with %v, want %v with RetryInfo and NOT_APPLIED", c.call, c.text, got, got.Details(), c.want)
			}
		})
	}
}

func TestOnlyChangesThatNoStockClientRepeatsAreAborted(t *testing.T) {
	retried := regexp.MustCompile(`^(ReadRows|Sample|Mutate|Ping|Get|List|.*Consistency)`)
	for _, call := range slices.Concat(dataCalls, adminCalls) {
		for _, kind := range []errs.Kind{errs.Unreachable, errs.NotServing, errs.Busy} {
			want, err := codes.Aborted, translate.StatusOfCall(call, errs.New(kind, "not now")).Err()
			if retried.MatchString(call) {
				want = codes.Unavailable
			}
			wantCode(t, call, err, want)
			testkit.Equal(t, call+" says that it was not applied", notApplied(err), true)
		}
		for err, want := range map[error]codes.Code{
			errs.New(errs.Unknown, "lost"): codes.Unavailable, errs.New(errs.Unknown, "%w", context.DeadlineExceeded): codes.DeadlineExceeded,
		} {
			if !retried.MatchString(call) { // B1112.
				want = codes.Unknown
			}
			wantCode(t, call+" with an unknown outcome", translate.StatusOfCall(call, err).Err(), want)
		}
	}
}

func TestOnlyRefusalsGetTheCodesOfRefusals(t *testing.T) {
	for _, err := range []error{
		errors.New("bad bytes \xff"), context.Canceled, errs.New(errs.Fenced, "fenced"), errs.New(errs.Corrupt, "corrupt"),
		errs.New(errs.Unknown, "after a refusal: %w", errs.New(errs.Busy, "busy")),
		fmt.Errorf("another call: %w", status.Error(codes.Aborted, "aborted")),
	} {
		if s := translate.StatusOf(err); s.Code() != codes.Unavailable || len(s.Details()) > 0 || errorOf(proto.Marshal(s.Proto())) != nil {
			t.Errorf("%v became %v", err, s)
		}
	}
	refused := errs.New(errs.Busy, "gave up: %w", context.DeadlineExceeded)
	testkit.Equal(t, "refused until the deadline", notApplied(translate.StatusOf(refused).Err()), true)
}
