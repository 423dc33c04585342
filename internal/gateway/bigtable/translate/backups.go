package translate

import (
	"cmp"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Bigtable's limits on how long a backup is kept.
const (
	minBackupLife = 6 * time.Hour
	maxBackupLife = 90 * 24 * time.Hour
	maxCopyLife   = 30 * 24 * time.Hour
)

// never is shown as the expiry of a backup that has none. Clients require a time, and scripts delete what is due.
// It leaves a day for time zones, since Python knows no later year.
var never = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC).UnixMicro()

// ClusterPath is a cluster's full name. All clusters of an instance have the same backups.
type ClusterPath struct {
	Instance schema.Instance
	id       string
}

func (p ClusterPath) backup(id string) string {
	return string(p.Instance) + "/clusters/" + p.id + "/backups/" + id
}

// ParseClusterPath reads projects/P/instances/I/clusters/C, whatever P, I and C are.
func ParseClusterPath(name string) (ClusterPath, error) {
	instance, id, found := strings.Cut(name, "/clusters/")
	if !found || CheckInstance(instance) != nil || id == "" || strings.Contains(id, "/") || len(id) > maxNameBytes {
		return ClusterPath{}, invalid("bad cluster name %.200q: write projects/PROJECT/instances/INSTANCE/clusters/CLUSTER", name)
	}
	if id == "-" { // All of them.
		id = clusterID
	}
	return ClusterPath{schema.Instance(instance), id}, nil
}

// ParseBackupPath reads a backup's full name.
func ParseBackupPath(name string) (_ ClusterPath, id string, _ error) {
	parent, id, _ := strings.Cut(name, "/backups/")
	cluster, err := ParseClusterPath(parent)
	return cluster, id, cmp.Or(err, schema.CheckBackupName(id))
}

// ToCreateBackup returns the backup to take, and the cluster to show it in.
func ToCreateBackup(req *adminpb.CreateBackupRequest, now time.Time) (ClusterPath, *wire.CreateBackupRequest, error) {
	if req.Backup.GetBackupType() == adminpb.Backup_HOT || req.Backup.GetHotToStandardTime() != nil {
		return ClusterPath{}, nil, Unsupported("hot backups: a standard one is restored as quickly")
	}
	cluster, clusterErr := ParseClusterPath(req.Parent)
	table, tableErr := ParseTablePath(req.Backup.GetSourceTable())
	expires, err := toExpiry(req.Backup.GetExpireTime(), now, maxBackupLife)
	if table.Instance != cluster.Instance {
		err = invalid("a backup must be in the instance of its table, %s: take it there, and copy it", table.Instance)
	}
	create := &wire.CreateBackupRequest{Name: req.BackupId, Table: table.ID, Expires: expires, Instance: cluster.Instance, SourceInstance: table.Instance}
	return cluster, create, cmp.Or(clusterErr, schema.CheckBackupName(req.BackupId), tableErr, err)
}

// ToCopyBackup is ToCreateBackup for a copy of another. It also returns that one's full name.
func ToCopyBackup(req *adminpb.CopyBackupRequest, now time.Time) (_ ClusterPath, _ *wire.CreateBackupRequest, source string, _ error) {
	cluster, clusterErr := ParseClusterPath(req.Parent)
	from, id, sourceErr := ParseBackupPath(req.SourceBackup)
	expires, err := toExpiry(req.ExpireTime, now, maxCopyLife)
	create := &wire.CreateBackupRequest{Name: req.BackupId, CopyOf: id, Expires: expires, Instance: cluster.Instance, SourceInstance: from.Instance}
	return cluster, create, from.backup(id), cmp.Or(clusterErr, schema.CheckBackupName(req.BackupId), sourceErr, err)
}

// ToRestoreTable leaves the expiry rules behind, as Bigtable does.
func ToRestoreTable(req *adminpb.RestoreTableRequest) (ClusterPath, *wire.RestoreTableRequest, error) {
	cluster, backup, err := ParseBackupPath(req.GetBackup())
	err = cmp.Or(CheckInstance(req.Parent), schema.CheckTableName(req.TableId), err)
	restore := &wire.RestoreTableRequest{Name: req.TableId, Backup: backup, Instance: schema.Instance(req.Parent), SourceInstance: cluster.Instance}
	if paths := req.UpdateMask.GetPaths(); len(paths) > 0 {
		err = cmp.Or(err, CheckMask(req.Table, paths, "deletion_protection"))
		restore.Protected = req.Table.GetDeletionProtection()
	}
	return cluster, restore, err
}

// ToNewExpiry checks a new end for the life of b.
func ToNewExpiry(b *schema.Backup, t *timestamppb.Timestamp, now time.Time) (int64, error) {
	if b.CopyOf != "" { // Which has the times of its source.
		return toExpiry(t, now, maxCopyLife)
	}
	return toExpiry(t, time.UnixMicro(b.Started), maxBackupLife)
}

// toExpiry checks the end of a life that begins at from.
func toExpiry(t *timestamppb.Timestamp, from time.Time, longest time.Duration) (int64, error) {
	const slack = time.Minute // A caller who asks for just the limit has read its own clock, and earlier.
	if life := t.AsTime().Sub(from); !t.IsValid() || life < minBackupLife-slack || life > longest+slack {
		return 0, invalid("bad expire_time: give one from %v to %d days after %v",
			minBackupLife, longest/(24*time.Hour), from.UTC().Format(time.RFC3339))
	}
	return t.AsTime().UnixMicro(), nil
}

// fromMicros leaves out a time of zero.
func fromMicros(micros int64) *timestamppb.Timestamp {
	if micros == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(micros))
}

// FromBackup shows b as a backup in the given cluster. What belongs to an instance is named in that one.
func FromBackup(cluster ClusterPath, b *schema.Backup) *adminpb.Backup {
	in := func(i schema.Instance) ClusterPath { return ClusterPath{cmp.Or(i, cluster.Instance), cluster.id} }
	out := &adminpb.Backup{
		Name: in(b.Instance).backup(b.Name), SourceTable: TablePath{in(b.TableInstance).Instance, b.Table}.String(),
		StartTime: fromMicros(b.Started), EndTime: fromMicros(b.Ended), ExpireTime: fromMicros(cmp.Or(b.Expires, never)),
		SizeBytes: b.Bytes, State: adminpb.Backup_READY, BackupType: adminpb.Backup_STANDARD,
		EncryptionInfo: &adminpb.EncryptionInfo{}, // There is none, but Google's Go client crashes without this.
	}
	if b.CopyOf != "" {
		out.SourceBackup = in(b.CopyOfInstance).backup(b.CopyOf)
	}
	return out
}

// InfoOf returns what is told of a backup where it is the source of something.
func InfoOf(b *adminpb.Backup) *adminpb.BackupInfo {
	return &adminpb.BackupInfo{
		Backup: b.Name, StartTime: b.StartTime, EndTime: b.EndTime, SourceTable: b.SourceTable, SourceBackup: b.SourceBackup,
	}
}
