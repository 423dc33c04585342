// Package bigtable serves Google Cloud Bigtable's v2 data API and its table-admin
// API, as a layer over the native client.
//
// The handlers are in data.go, admin.go and backups.go, and do little but call the client.
// Package grpcconn speaks gRPC, admission lets a call in, translate says what its request means, and
// rowcodec codes the messages that hold many rows. Admission asks stranger, instances and pulse, and the intake that it shares with HTTP.
package bigtable

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/observe/metrics"
)

// drainTime is how long calls may go on once the server is asked to stop.
const drainTime = 2 * time.Second

// Serve answers on l, under any project and instance name, until ctx ends. It
// then gives the calls under way a moment to finish, closes l and returns nil.
func Serve(ctx context.Context, l net.Listener, c *client.Client, log *slog.Logger, timed *metrics.Calls) error {
	return ServeTLS(ctx, l, nil, Always(c), nil, intake.New(nil), log, timed)
}

// Always has one client act for all callers.
func Always(c *client.Client) admission.ClientFor {
	return func(context.Context, string) (*client.Client, error) { return c, nil }
}

// ServeTLS is Serve for callers who present tokens, and for the gateway of a server. A nil config means no TLS, and a nil host no server.
func ServeTLS(
	ctx context.Context, l net.Listener, config *tls.Config, clientFor admission.ClientFor, host admission.Host, in *intake.Intake,
	log *slog.Logger, timed *metrics.Calls,
) error {
	s := admission.NewServer(config, clientFor, timed)
	s.Host, s.Intake = host, in
	pool, slow := new(rowcodec.Pool), new(slowServers)
	s.RegisterService(dataService(), admission.PerCaller(func(c *client.Client) any { return &dataServer{client: c, pool: pool, slow: slow} }))
	s.MergeCalls((&merger{host, pool, slow}).merge, bigtablepb.Bigtable_MutateRow_FullMethodName, bigtablepb.Bigtable_MutateRows_FullMethodName)
	s.RegisterService(only(adminpb.BigtableTableAdmin_ServiceDesc, adminCalls),
		admission.PerCaller(func(c *client.Client) any { return &adminServer{client: c, host: host} }))
	s.RegisterService(only(adminpb.BigtableInstanceAdmin_ServiceDesc, instanceCalls),
		admission.PerCaller(func(c *client.Client) any { return &instanceServer{client: c, host: host} }))
	healthy := health.NewServer()
	for name := range s.GetServiceInfo() {
		healthy.SetServingStatus(name, grpc_health_v1.HealthCheckResponse_SERVING)
	}
	grpc_health_v1.RegisterHealthServer(s, healthy)
	reflection.Register(s)

	log.Info("serving the Bigtable API", "addr", l.Addr().String())
	ended := make(chan error, 1)
	go func() { ended <- s.Serve(ctx, l) }()
	select {
	case err := <-ended:
		s.Stop()
		return err
	case <-ctx.Done():
	}
	healthy.Shutdown()
	impatient := time.AfterFunc(drainTime, s.Stop)
	defer impatient.Stop()
	s.GracefulStop()
	return <-ended
}

// only returns a service with just the named calls, which leaves the others to
// unimplemented.
func only(service grpc.ServiceDesc, calls []string) *grpc.ServiceDesc {
	service.Methods = slices.DeleteFunc(slices.Clone(service.Methods), func(m grpc.MethodDesc) bool {
		return !slices.Contains(calls, m.MethodName)
	})
	service.Streams = slices.DeleteFunc(slices.Clone(service.Streams), func(s grpc.StreamDesc) bool {
		return !slices.Contains(calls, s.StreamName)
	})
	return &service
}
