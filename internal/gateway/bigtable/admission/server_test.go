package admission

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/observe/metrics"
)

type pinged struct{ pb.UnimplementedBigtableServer }

func (pinged) PingAndWarm(context.Context, *pb.PingAndWarmRequest) (*pb.PingAndWarmResponse, error) {
	return new(pb.PingAndWarmResponse), nil
}

// serve returns a client of a server that answers nothing but pings.
func serve(t *testing.T, adjust ...func(*Server)) pb.BigtableClient {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	s := NewServer(nil, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
	for _, f := range adjust {
		f(s)
	}
	pb.RegisterBigtableServer(s, pinged{})
	go func() { _ = s.Serve(t.Context(), l) }()
	conn, err := grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	testkit.Check(t, err)
	t.Cleanup(func() { _ = conn.Close(); s.Stop() })
	return pb.NewBigtableClient(conn)
}

func TestRequestsThatWouldSwellAreNotDecoded(t *testing.T) {
	c := serve(t)
	request := &pb.MutateRowRequest{TableName: "t", Mutations: slices.Repeat([]*pb.Mutation{{}}, maxFields)}
	_, err := c.MutateRow(t.Context(), request)
	if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "fields") {
		t.Errorf("it was decoded: %v", err)
	}
	var trailer metadata.MD
	_, err = c.PingAndWarm(t.Context(), new(pb.PingAndWarmRequest), grpc.UseCompressor(gzip.Name), grpc.Trailer(&trailer))
	testkit.Equal(t, "a compressed request", status.Code(err), codes.Unimplemented)
	testkit.Equal(t, "the encodings that its refusal names (B652)", strings.Join(trailer["grpc-accept-encoding"], ","), "identity")
}

// B87: two bytes of such a request are fifty or more when decoded, and 2,048 calls may each have one.
func TestBugSmallRequestsWithManyFieldsNeedNoRoom(t *testing.T) {
	c := serve(t, func(s *Server) { s.fields.Owe(new(budget.Caller), maxFields) })
	many := new(pb.PingAndWarmRequest) // A write would wait for half a minute.
	many.ProtoReflect().SetUnknown(slices.Repeat([]byte{15 << 3, 0}, 4000))
	_, err := c.PingAndWarm(t.Context(), many)
	testkit.Equal(t, "many fields", status.Code(err), codes.Unavailable)
	_, err = c.PingAndWarm(t.Context(), &pb.PingAndWarmRequest{AppProfileId: strings.Repeat("x", 8000)})
	testkit.Check(t, err)
}

type selfDecoded struct{ *pb.MutateRowsRequest }

func (selfDecoded) Decode(_ []byte, admit func() bool) error { admit(); return nil }

// An entry of empty mutations is fifty times as large when decoded.
func TestBugTheFieldsOfASmallBatchNeedNoRoom(t *testing.T) {
	s := NewServer(nil, nil, metrics.NewCalls(nil, "gateway"))
	defer s.Stop()
	encoded, err := proto.Marshal(&pb.MutateRowsRequest{Entries: []*pb.MutateRowsRequest_Entry{{Mutations: make([]*pb.Mutation, 100_000)}}})
	testkit.Check(t, err)
	c := &call{server: s, ctx: t.Context(), arrival: arrival{Stream: new(grpcconn.Stream)}}
	c.Method = pb.Bigtable_MutateRows_FullMethodName
	testkit.Check(t, c.decode(encoded, selfDecoded{new(pb.MutateRowsRequest)}))
	testkit.Equal(t, "it holds room for its fields", slices.Contains(c.rooms, s.fields), true)
}

func TestCallsGiveBackTheirPlaces(t *testing.T) {
	c := serve(t)
	for range maxCalls + 1 {
		_, err := c.PingAndWarm(t.Context(), new(pb.PingAndWarmRequest))
		testkit.Check(t, err)
	}
}
