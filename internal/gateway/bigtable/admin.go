package bigtable

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

var adminCalls = []string{
	"CreateTable", "GetTable", "ListTables", "UpdateTable", "DeleteTable", "ModifyColumnFamilies", "DropRowRange",
	"GenerateConsistencyToken", "CheckConsistency",
	"CreateBackup", "CopyBackup", "GetBackup", "ListBackups", "UpdateBackup", "DeleteBackup", "RestoreTable",
}

// adminServer serves adminCalls.
type adminServer struct {
	adminpb.UnimplementedBigtableTableAdminServer
	client *client.Client
	host   admission.Host // May be nil.
}

func (s *adminServer) CreateTable(ctx context.Context, req *adminpb.CreateTableRequest) (*adminpb.Table, error) {
	create, err := translate.ToCreateTable(req)
	if err != nil {
		return nil, err
	}
	t, err := s.client.CreateTable(ctx, create)
	if err != nil {
		return nil, err
	}
	return translate.FromTable(create.Instance, t, adminpb.Table_SCHEMA_VIEW), nil
}

func (s *adminServer) describe(ctx context.Context, name string) (translate.TablePath, *schema.Table, error) {
	path, err := translate.ParseTablePath(name)
	if err != nil {
		return path, nil, err
	}
	t, err := inInstance(s.client, path.Instance).Describe(ctx, path.ID)
	return path, t, err
}

func (s *adminServer) GetTable(ctx context.Context, req *adminpb.GetTableRequest) (*adminpb.Table, error) {
	if err := translate.CheckView(req.View); err != nil {
		return nil, err
	}
	path, t, err := s.describe(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	return translate.FromTable(path.Instance, t, cmp.Or(req.View, adminpb.Table_SCHEMA_VIEW)), nil
}

func (s *adminServer) ListTables(ctx context.Context, req *adminpb.ListTablesRequest) (*adminpb.ListTablesResponse, error) {
	if err := translate.CheckListTables(req); err != nil {
		return nil, err
	}
	tables, err := inInstance(s.client, schema.Instance(req.Parent)).ListTables(ctx)
	if err != nil {
		return nil, err
	}
	if req.PageSize == 0 && !mayReadOnePage(ctx) {
		req.PageSize = math.MaxInt32
	}
	return translate.FromTables(tables, req), nil
}

// mayReadOnePage reports whether the caller is one of Google's Go and Python clients, which ignore the token of the next page.
func mayReadOnePage(ctx context.Context) bool {
	h := admission.HeaderOf(ctx)
	return isGooglesGoClient(ctx) || strings.Contains(h.UserAgent, "grpc-python") && h.Library != ""
}

// inInstance returns the client for a call that names an instance.
func inInstance(c *client.Client, instance schema.Instance) *client.Client {
	return c.With(client.Options{Instance: instance})
}

// changing returns the context and the client for a change to a table or a backup of an instance.
func (s *adminServer) changing(ctx context.Context, instance schema.Instance) (context.Context, *client.Client, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, s.client.With(client.Options{Instance: instance, Prompt: &client.Prompt{GiveUp: cancel, CallerWaits: admission.CallerWaits}}), cancel
}

// alter makes a change to the table with the given full name.
func (s *adminServer) alter(ctx context.Context, name string, change wire.AlterTableRequest) (*adminpb.Table, error) {
	path, err := translate.ParseTablePath(name)
	if err != nil {
		return nil, err
	}
	change.Name = path.ID
	ctx, c, cancel := s.changing(ctx, path.Instance)
	defer cancel()
	t, err := c.AlterTable(ctx, &change)
	if err != nil {
		return nil, err
	}
	return translate.FromTable(path.Instance, t, adminpb.Table_SCHEMA_VIEW), nil
}

func (s *adminServer) ModifyColumnFamilies(ctx context.Context, req *adminpb.ModifyColumnFamiliesRequest) (*adminpb.Table, error) {
	changes, err := translate.ToChanges(req.Modifications)
	if err != nil {
		return nil, err
	}
	return s.alter(ctx, req.Name, wire.AlterTableRequest{Changes: changes})
}

func (s *adminServer) UpdateTable(ctx context.Context, req *adminpb.UpdateTableRequest) (*longrunningpb.Operation, error) {
	start := timestamppb.Now()
	if err := translate.CheckMask(req.Table, req.UpdateMask.GetPaths(), "deletion_protection"); err != nil {
		return nil, err
	}
	t, err := s.alter(ctx, req.Table.GetName(), wire.AlterTableRequest{Protected: new(req.Table.GetDeletionProtection())})
	if err != nil {
		return nil, err
	}
	return done(t.Name, t, &adminpb.UpdateTableMetadata{Name: t.Name, StartTime: start, EndTime: timestamppb.Now()})
}

// done returns an operation that has ended, so that nobody has to poll.
func done(subject string, response, metadata proto.Message) (*longrunningpb.Operation, error) {
	result, resultErr := anypb.New(response)
	about, err := anypb.New(metadata)
	return &longrunningpb.Operation{
		Name:     fmt.Sprintf("operations/%s/%d", subject, time.Now().UnixMicro()),
		Metadata: about,
		Done:     true,
		Result:   &longrunningpb.Operation_Response{Response: result},
	}, cmp.Or(resultErr, err)
}

func (s *adminServer) DeleteTable(ctx context.Context, req *adminpb.DeleteTableRequest) (*emptypb.Empty, error) {
	path, err := translate.ParseTablePath(req.Name)
	if err != nil {
		return nil, err
	}
	ctx, c, cancel := s.changing(ctx, path.Instance)
	defer cancel()
	return &emptypb.Empty{}, c.DropTable(ctx, path.ID)
}

func (s *adminServer) DropRowRange(ctx context.Context, req *adminpb.DropRowRangeRequest) (*emptypb.Empty, error) {
	rows, err := translate.ToDropped(req)
	if err != nil {
		return nil, err
	}
	path, _, err := s.describe(ctx, req.Name)
	if err != nil || rows == nil {
		return &emptypb.Empty{}, err
	}
	ctx, c, cancel := s.changing(ctx, path.Instance)
	defer cancel()
	if deadline, ok := ctx.Deadline(); ok { // The caller's own deadline is earlier, by the time that its request took.
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-admission.ReplyTime(deadline)))
		defer cancel()
	}
	return &emptypb.Empty{}, c.DropRows(ctx, path.ID, *rows)
}

// tokenOf is for a table that neither is nor can have a replica. It only has to tell tables apart,
// since every read sees every write that was acknowledged before it.
func tokenOf(t *schema.Table) string { return fmt.Sprintf("table-%d", uint64(t.ID)) }

func (s *adminServer) GenerateConsistencyToken(
	ctx context.Context, req *adminpb.GenerateConsistencyTokenRequest,
) (*adminpb.GenerateConsistencyTokenResponse, error) {
	_, t, err := s.describe(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	if t.Stream == 0 && t.Replica == nil {
		return &adminpb.GenerateConsistencyTokenResponse{ConsistencyToken: tokenOf(t)}, nil
	}
	reply, err := client.AskLeader(ctx, s.client, wire.Consistency, &wire.ConsistencyRequest{Name: t.Name, ID: t.ID})
	if err != nil {
		return nil, err
	}
	return &adminpb.GenerateConsistencyTokenResponse{ConsistencyToken: reply.Token}, nil
}

func (s *adminServer) CheckConsistency(
	ctx context.Context, req *adminpb.CheckConsistencyRequest,
) (*adminpb.CheckConsistencyResponse, error) {
	if req.GetDataBoostReadLocalWrites() != nil {
		return nil, translate.Unsupported("Data Boost")
	}
	_, t, err := s.describe(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	if req.ConsistencyToken == tokenOf(t) && t.Replica == nil {
		return &adminpb.CheckConsistencyResponse{Consistent: true}, nil
	}
	if !strings.HasPrefix(req.ConsistencyToken, wire.SiteTokenPrefix) {
		return nil, errs.New(errs.Invalid, "the token %.64q was not generated for table %q", req.ConsistencyToken, t.Name)
	}
	reply, err := client.AskLeader(ctx, s.client, wire.Consistency, &wire.ConsistencyRequest{Name: t.Name, ID: t.ID, Token: req.ConsistencyToken})
	if err != nil {
		return nil, err
	}
	return &adminpb.CheckConsistencyResponse{Consistent: reply.Consistent}, nil
}
