//nolint:staticcheck // AdminClient is deprecated, and is what most programs use.
package bigtable

import (
	"errors"
	"path"
	"strings"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/api/iterator"
	"google.golang.org/grpc/codes"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBackups(t *testing.T) {
	u, ctx, all := serveCluster(t), t.Context(), google.InfiniteRange("")
	table := u.create(t, "t", "m")
	testkit.Check(t, u.admin.SetGCPolicy(ctx, "t", "f", google.MaxVersionsPolicy(1)))
	fill(t, table, "a", "z")
	testkit.Check(t, table.Apply(ctx, "a", set("f", "q", 2000, "newer")))
	began := time.Now()
	tomorrow := began.Add(24 * time.Hour).Truncate(time.Microsecond)
	testkit.Check(t, u.admin.CreateBackup(ctx, "t", "c", "first", tomorrow))
	fill(t, table, "later")

	info := must(u.admin.BackupInfo(ctx, "c", "first"))(t)
	if info.SourceTable != "t" || info.State != "READY" || info.SizeBytes == 0 || !info.ExpireTime.Equal(tomorrow) ||
		info.StartTime.Before(began.Truncate(time.Microsecond)) || info.EndTime.Before(info.StartTime) {
		t.Errorf("the backup is %+v", info)
	}
	wantCode(t, "same name", u.admin.CreateBackup(ctx, "t", "c", "first", tomorrow), codes.AlreadyExists)
	wantCode(t, "no table", u.admin.CreateBackup(ctx, "absent", "c", "other", tomorrow), codes.NotFound)
	wantCode(t, "too brief", u.admin.UpdateBackup(ctx, "c", "first", began.Add(time.Hour)), codes.InvalidArgument)
	wantCode(t, "too long", u.admin.CreateBackup(ctx, "t", "c", "other", began.AddDate(0, 0, 92)), codes.InvalidArgument)
	testkit.Check(t, u.admin.UpdateBackup(ctx, "c", "first", tomorrow.Add(time.Hour)))
	testkit.Equal(t, "extension", must(u.admin.BackupInfo(ctx, "c", "first"))(t).ExpireTime.Sub(tomorrow), time.Hour)
	testkit.Equal(t, "tables", strings.Join(must(u.admin.Tables(ctx))(t), " "), "t")

	testkit.Check(t, u.admin.CopyBackup(ctx, "c", "first", "p", "i", "c", "second", tomorrow))
	wantCode(t, "over a table", u.admin.RestoreTable(ctx, "t", "c", "first"), codes.AlreadyExists)
	testkit.Check(t, u.admin.DeleteBackup(ctx, "c", "first"))
	testkit.Check(t, u.admin.DeleteTable(ctx, "t"))
	wantCode(t, "deleted", errorOf(u.admin.BackupInfo(ctx, "c", "first")), codes.NotFound)
	wantCode(t, "from a deleted one", u.admin.RestoreTable(ctx, "t", "c", "first"), codes.NotFound)
	backups := u.admin.Backups(ctx, "-")
	if b := must(backups.Next())(t); b.Name != "second" || path.Base(b.SourceBackup) != "first" || !errors.Is(errorOf(backups.Next()), iterator.Done) {
		t.Errorf("the backups begin with %+v", b)
	}

	testkit.Check(t, u.admin.RestoreTable(ctx, "t", "c", "second"))
	testkit.Equal(t, "restored rows", keysOf(t, table, all), "a z")
	testkit.Equal(t, "restored tablets", strings.Join(must(table.SampleRowKeys(ctx))(t), " "), "m")
	testkit.Check(t, table.Apply(ctx, "a", set("f", "q", 3000, "newest")))
	testkit.Equal(t, "the rule is gone, and what it removed too", rowOf(t, table, "a"), "f:q@3=newest f:q@2=newer")
	restored := must(u.rawAdmin.GetTable(ctx, &adminpb.GetTableRequest{Name: fullName("t")}))(t)
	testkit.Equal(t, "origin", path.Base(restored.RestoreInfo.GetBackupInfo().GetBackup()), "second")
}
