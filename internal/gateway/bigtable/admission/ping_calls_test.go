package admission

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/observe/metrics"
)

// asking pings its caller in every PingAndWarm. Its reads have answers of several frames.
type asking struct{ pb.UnimplementedBigtableServer }

func (asking) PingAndWarm(ctx context.Context, _ *pb.PingAndWarmRequest) (*pb.PingAndWarmResponse, error) {
	return &pb.PingAndWarmResponse{}, CallerWaits(ctx)
}

func (asking) ReadRows(_ *pb.ReadRowsRequest, stream pb.Bigtable_ReadRowsServer) error {
	var err error
	for i := 0; i < 4 && err == nil; i++ {
		err = stream.Send(&pb.ReadRowsResponse{LastScannedRowKey: make([]byte, 100_003)})
	}
	return err
}

func TestPingsGetThroughABusyConnectionAndSpoilNoCall(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	for name, c := range map[string]struct {
		server *tls.Config
		caller credentials.TransportCredentials
	}{
		"plain": {nil, insecure.NewCredentials()},
		"TLS":   {&tls.Config{Certificates: lender.TLS.Certificates, MinVersion: tls.VersionTLS13}, credentials.NewTLS(trustingAnyone)},
	} {
		t.Run(name, func(t *testing.T) {
			s := NewServer(c.server, func(context.Context, string) (*client.Client, error) { return nil, nil }, metrics.NewCalls(nil, "gateway"))
			pb.RegisterBigtableServer(s, asking{})
			l, err := net.Listen("tcp", "127.0.0.1:0")
			testkit.Check(t, err)
			go func() { _ = s.Serve(t.Context(), l) }()
			defer s.Stop()
			conn, err := grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(c.caller))
			testkit.Check(t, err)
			defer func() { _ = conn.Close() }()
			caller := pb.NewBigtableClient(conn)
			ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer good")
			testkit.Check(t, parallel.Times(ctx, 400, 16, func(ctx context.Context, i int) error {
				if i%2 == 0 {
					_, err := caller.PingAndWarm(ctx, &pb.PingAndWarmRequest{Name: strings.Repeat("x", i*211)})
					return err
				}
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				stream, err := caller.ReadRows(ctx, &pb.ReadRowsRequest{})
				for n := 0; err == nil && n < i%7; n++ { // Some are given up halfway.
					_, err = stream.Recv()
				}
				if errors.Is(err, io.EOF) {
					return nil
				}
				return err
			}))
		})
	}
}
