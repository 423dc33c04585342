package bigtable

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/fieldmaskpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// otherInstances differ from the tests' usual one in the ID, and in the project alone.
var otherInstances = []string{"projects/p/instances/staging", "projects/staging/instances/i"}

func inADay() *timestamppb.Timestamp { return timestamppb.New(time.Now().Add(24 * time.Hour)) }

func (u *user) createIn(t *testing.T, in, id string) error {
	table := &adminpb.Table{ColumnFamilies: map[string]*adminpb.ColumnFamily{"f": {}}}
	return errorOf(u.rawAdmin.CreateTable(t.Context(), &adminpb.CreateTableRequest{Parent: in, TableId: id, Table: table}))
}

func (u *user) backUpIn(t *testing.T, in, table, id string) error {
	backup := &adminpb.Backup{SourceTable: table, ExpireTime: inADay()}
	return errorOf(u.rawAdmin.CreateBackup(t.Context(), &adminpb.CreateBackupRequest{Parent: in + "/clusters/c", BackupId: id, Backup: backup}))
}

// listIn returns the IDs of an instance's tables, and then of its backups.
func (u *user) listIn(t *testing.T, in string) string {
	var ids []string
	for _, table := range must(u.rawAdmin.ListTables(t.Context(), &adminpb.ListTablesRequest{Parent: in}))(t).Tables {
		ids = append(ids, path.Base(table.Name))
	}
	ids = append(ids, "/")
	for _, b := range must(u.rawAdmin.ListBackups(t.Context(), &adminpb.ListBackupsRequest{Parent: in + "/clusters/-", OrderBy: "name"}))(t).Backups {
		ids = append(ids, path.Base(b.Name))
	}
	return strings.Join(ids, " ")
}

// callsOn makes every call that names an existing table or backup, through one instance. It ends by deleting both.
func (u *user) callsOn(t *testing.T, in, tableID, backupID string) map[string]error {
	ctx, table, cluster, row := t.Context(), in+"/tables/"+tableID, in+"/clusters/c", []byte("a")
	backup, sets, got := cluster+"/backups/"+backupID, []*pb.Mutation{rawSet("f", 2000)}, map[string]error{}
	data, admin := u.rawData, u.rawAdmin
	_, got["ReadRows"] = drain(data.ReadRows(ctx, &pb.ReadRowsRequest{TableName: table}))
	_, got["SampleRowKeys"] = drain(data.SampleRowKeys(ctx, &pb.SampleRowKeysRequest{TableName: table}))
	_, got["MutateRow"] = data.MutateRow(ctx, &pb.MutateRowRequest{TableName: table, RowKey: row, Mutations: sets})
	_, got["MutateRows"] = drain(data.MutateRows(ctx, &pb.MutateRowsRequest{TableName: table, Entries: []*pb.MutateRowsRequest_Entry{{RowKey: row, Mutations: sets}}}))
	_, got["CheckAndMutateRow"] = data.CheckAndMutateRow(ctx, &pb.CheckAndMutateRowRequest{TableName: table, RowKey: row, TrueMutations: sets})
	_, got["ReadModifyWriteRow"] = data.ReadModifyWriteRow(ctx, &pb.ReadModifyWriteRowRequest{TableName: table, RowKey: row, Rules: []*pb.ReadModifyWriteRule{
		{FamilyName: "f", Rule: &pb.ReadModifyWriteRule_AppendValue{AppendValue: row}},
	}})
	_, got["GetTable"] = admin.GetTable(ctx, &adminpb.GetTableRequest{Name: table})
	token, err := admin.GenerateConsistencyToken(ctx, &adminpb.GenerateConsistencyTokenRequest{Name: table})
	got["GenerateConsistencyToken"] = err
	_, got["CheckConsistency"] = admin.CheckConsistency(ctx, &adminpb.CheckConsistencyRequest{Name: table, ConsistencyToken: token.GetConsistencyToken()})
	_, got["UpdateTable"] = admin.UpdateTable(ctx, &adminpb.UpdateTableRequest{
		Table: &adminpb.Table{Name: table}, UpdateMask: &fieldmaskpb.FieldMask{Paths: []string{"deletion_protection"}},
	})
	got["CreateBackup"] = u.backUpIn(t, in, table, tableID+"-taken")
	_, got["GetBackup"] = admin.GetBackup(ctx, &adminpb.GetBackupRequest{Name: backup})
	_, got["CopyBackup"] = admin.CopyBackup(ctx, &adminpb.CopyBackupRequest{Parent: cluster, BackupId: backupID + "-copy", SourceBackup: backup, ExpireTime: inADay()})
	_, got["RestoreTable"] = admin.RestoreTable(ctx, &adminpb.RestoreTableRequest{
		Parent: in, TableId: tableID + "-restored", Source: &adminpb.RestoreTableRequest_Backup{Backup: backup},
	})
	_, got["UpdateBackup"] = admin.UpdateBackup(ctx, &adminpb.UpdateBackupRequest{
		Backup: &adminpb.Backup{Name: backup, ExpireTime: inADay()}, UpdateMask: &fieldmaskpb.FieldMask{Paths: []string{"expire_time"}},
	})
	_, got["DeleteBackup"] = admin.DeleteBackup(ctx, &adminpb.DeleteBackupRequest{Name: backup})
	_, got["DropRowRange"] = admin.DropRowRange(ctx, &adminpb.DropRowRangeRequest{Name: table, Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: row}})
	_, got["ModifyColumnFamilies"] = admin.ModifyColumnFamilies(ctx, &adminpb.ModifyColumnFamiliesRequest{
		Name: table, Modifications: []*adminpb.ModifyColumnFamiliesRequest_Modification{{Id: "f", Mod: &adminpb.ModifyColumnFamiliesRequest_Modification_Drop{Drop: true}}},
	})
	_, got["DeleteTable"] = admin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: table})

	for _, call := range slices.Concat(dataCalls, adminCalls) {
		if _, made := got[call]; !made && !slices.Contains([]string{"PingAndWarm", "CreateTable", "ListTables", "ListBackups"}, call) {
			t.Errorf("the gateway serves %s, which this test does not try", call)
		}
	}
	return got
}

func wantList(t *testing.T, u *user, in, want string) {
	t.Helper()
	if got := u.listIn(t, in); got != want {
		t.Errorf("%s lists %q, want %q", in, got, want)
	}
}

// B146.
func TestATableAndItsBackupsAreReachedOnlyThroughTheirInstance(t *testing.T) {
	u := serve(t, clustertest.Start(t, clustertest.Options{}).Seeds())
	trips := u.create(t, "trips")
	fill(t, trips, "a") // So the gateway knows where the table is.
	testkit.Check(t, u.backUpIn(t, instance, fullName("trips"), "daily"))
	must(u.native.CreateBackup(t.Context(), &wire.CreateBackupRequest{Name: "by-hand", Table: "trips"}))(t)
	must(u.native.CreateBackup(t.Context(), &wire.CreateBackupRequest{Name: "copied", CopyOf: "daily"}))(t)

	for _, other := range otherInstances {
		for _, backup := range []string{"daily", "by-hand", "copied"} {
			for call, err := range u.callsOn(t, other, "trips", backup) {
				wantCode(t, call+" through "+other, err, codes.NotFound)
			}
		}
		wantCode(t, "a table with the same ID", u.createIn(t, other, "trips"), codes.FailedPrecondition)
		wantCode(t, "a backup into another instance", u.backUpIn(t, other, fullName("trips"), "stolen"), codes.InvalidArgument)
		wantList(t, u, other, "/")
	}
	wantCode(t, "the same table again", u.createIn(t, instance, "trips"), codes.AlreadyExists)
	wantList(t, u, instance, "trips / by-hand copied daily")
	if got := rowOf(t, trips, "a"); got != "f:q@1=a" {
		t.Errorf("the row has become %q", got)
	}
	for call, err := range u.callsOn(t, instance, "trips", "daily") {
		wantCode(t, call+" through its own instance", err, codes.OK)
	}
	wantList(t, u, otherInstances[0], "/")
}

func TestWhatBelongsToNoInstanceIsReachedThroughAny(t *testing.T) {
	u := serve(t, clustertest.Start(t, clustertest.Options{}).Seeds())
	must(u.native.CreateTable(t.Context(), &wire.CreateTableRequest{Name: "trips", Families: []schema.Change{{Op: schema.Create, Family: "f"}}}))(t)
	must(u.native.CreateBackup(t.Context(), &wire.CreateBackupRequest{Name: "daily", Table: "trips"}))(t)
	wantList(t, u, instance, "trips / daily")
	wantCode(t, "a table with the same ID", u.createIn(t, instance, "trips"), codes.AlreadyExists)
	for call, err := range u.callsOn(t, otherInstances[0], "trips", "daily") {
		wantCode(t, call, err, codes.OK)
	}
	wantList(t, u, otherInstances[0], "trips-restored / daily-copy trips-taken")
	wantList(t, u, instance, "/")
}

// As in Bigtable, a caller who names a backup in its own instance may copy or restore it into another.
func TestABackupIsCopiedAndRestoredIntoAnotherInstance(t *testing.T) {
	u := serve(t, clustertest.Start(t, clustertest.Options{}).Seeds())
	ctx, other, daily := t.Context(), otherInstances[0], instance+"/clusters/tern/backups/daily"
	u.create(t, "trips")
	testkit.Check(t, u.backUpIn(t, instance, fullName("trips"), "daily"))
	copying := &adminpb.CopyBackupRequest{Parent: other + "/clusters/c", BackupId: "daily", SourceBackup: daily, ExpireTime: inADay()}
	wantCode(t, "a backup with the same ID", errorOf(u.rawAdmin.CopyBackup(ctx, copying)), codes.FailedPrecondition)
	copying.BackupId = "copy"
	must(u.rawAdmin.CopyBackup(ctx, copying))(t)
	must(u.rawAdmin.RestoreTable(ctx, &adminpb.RestoreTableRequest{Parent: other, TableId: "again", Source: &adminpb.RestoreTableRequest_Backup{Backup: daily}}))(t)
	wantList(t, u, instance, "trips / daily")
	wantList(t, u, other, "again / copy")

	copied := must(u.rawAdmin.GetBackup(ctx, &adminpb.GetBackupRequest{Name: other + "/clusters/tern/backups/copy"}))(t)
	restored := must(u.rawAdmin.GetTable(ctx, &adminpb.GetTableRequest{Name: other + "/tables/again"}))(t).RestoreInfo.GetBackupInfo()
	if copied.SourceBackup != daily || restored.Backup != daily || copied.SourceTable != fullName("trips") || restored.SourceTable != fullName("trips") {
		t.Errorf("the sources are not named in their own instance: %v and %v", copied, restored)
	}
}

// A gateway remembers tables by name, and is not told of a drop that goes through another.
func TestAnIDPassesFromOneInstanceToAnother(t *testing.T) {
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	u, elsewhere := serve(t, seeds), serve(t, seeds)
	write := func(in string) error {
		return errorOf(u.rawData.MutateRow(t.Context(), &pb.MutateRowRequest{TableName: in + "/tables/trips", RowKey: []byte("a"), Mutations: []*pb.Mutation{rawSet("f", 1000)}}))
	}
	owner, stranger := instance, otherInstances[0]
	for round := range 4 {
		testkit.Check(t, elsewhere.createIn(t, owner, "trips"))
		if round >= 2 { // Either may be the first to find that what the gateway remembers is gone.
			wantCode(t, "the last owner's write", write(stranger), codes.NotFound)
		}
		wantCode(t, "the owner's write", write(owner), codes.OK)
		wantCode(t, "the other's write", write(stranger), codes.NotFound)
		must(elsewhere.rawAdmin.DeleteTable(t.Context(), &adminpb.DeleteTableRequest{Name: owner + "/tables/trips"}))(t)
		owner, stranger = stranger, owner
	}
}

// Each instance writes its own name without a pause, through a gateway that is told of no drop.
func TestNoCallCrossesOverWhileAnIDPassesBetweenInstances(t *testing.T) {
	seeds := clustertest.Start(t, clustertest.Options{}).Seeds()
	u, elsewhere := serve(t, seeds), serve(t, seeds)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	both, appended := []string{instance, otherInstances[0]}, make([]atomic.Int64, 2)
	for i, in := range slices.Repeat(both, 3) {
		callers.Go(func() {
			table, own := in+"/tables/trips", fmt.Sprint(i%2)
			set := &pb.Mutation_SetCell{FamilyName: "f", TimestampMicros: -1, Value: []byte(own)}
			for ctx.Err() == nil {
				_, _ = u.rawData.MutateRow(ctx, &pb.MutateRowRequest{TableName: table, RowKey: []byte("a"), Mutations: []*pb.Mutation{{Mutation: &pb.Mutation_SetCell_{SetCell: set}}}})
				rule := &pb.ReadModifyWriteRule{FamilyName: "f", Rule: &pb.ReadModifyWriteRule_AppendValue{AppendValue: []byte(own)}}
				_, err := u.rawData.ReadModifyWriteRow(ctx, &pb.ReadModifyWriteRowRequest{TableName: table, RowKey: []byte("b"), Rules: []*pb.ReadModifyWriteRule{rule}})
				responses, _ := drain(u.rawData.ReadRows(ctx, &pb.ReadRowsRequest{TableName: table}))
				for _, response := range responses {
					for _, chunk := range response.Chunks {
						if strings.Trim(string(chunk.Value), own) != "" {
							t.Errorf("%s, which writes %s, has read %.20q", in, own, chunk.Value)
							return
						}
					}
				}
				if err == nil && len(responses) > 0 {
					appended[i%2].Add(1)
				}
			}
		})
	}
	for round := 0; round < 20 && !t.Failed(); round++ {
		owner := round % 2
		testkit.Check(t, elsewhere.createIn(t, both[owner], "trips"))
		for before, began := appended[owner].Load(), time.Now(); appended[owner].Load() < before+6 && !t.Failed(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("in round %d, the gateway keeps the owner from its table", round)
			}
		}
		must(elsewhere.rawAdmin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: both[owner] + "/tables/trips"}))(t)
	}
}
