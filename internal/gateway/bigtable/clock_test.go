package bigtable

import (
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/terntables/tern/internal/gateway/bigtable/admission"
)

type hostAt struct {
	admission.Host
	now time.Time
}

func (h hostAt) Now() (time.Time, error) { return h.now, nil }

// The machine's clock is two days behind the cluster's.
func TestABackupsLifeIsJudgedByTheClustersTime(t *testing.T) {
	t.Parallel()
	u, now := serveCluster(t), time.Now().Add(48*time.Hour)
	u.create(t, "t")
	s := &adminServer{client: u.native, host: hostAt{now: now}}
	instance := fullName("t")[:len(fullName("t"))-len("/tables/t")]
	backup := &adminpb.Backup{SourceTable: fullName("t"), ExpireTime: timestamppb.New(now.Add(90 * 24 * time.Hour))}
	must(s.CreateBackup(t.Context(), &adminpb.CreateBackupRequest{Parent: instance + "/clusters/c", BackupId: "b", Backup: backup}))(t)
}
