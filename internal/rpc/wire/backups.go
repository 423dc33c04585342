package wire

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// Calls to the leading master about backups. One that is cut short leaves either
// nothing or the whole of its result.
const (
	CreateBackup = rpc.Method[CreateBackupRequest, schema.Backup]("create-backup")
	GetBackup    = rpc.Method[BackupName, schema.Backup]("get-backup")
	ListBackups  = rpc.Method[rpc.None, []schema.Backup]("list-backups") // In order of name.
	ExpireBackup = rpc.Method[ExpireBackupRequest, schema.Backup]("expire-backup")
	DeleteBackup = rpc.Method[BackupName, rpc.None]("delete-backup")
	RestoreTable = rpc.Method[RestoreTableRequest, schema.Table]("restore-table")
)

// Calls for copying a backup out of the cluster.
const (
	// GetBackupTable asks the leading master for the table that holds a backup.
	GetBackupTable = rpc.Method[BackupName, schema.Table]("get-backup-table")
	// ReadBackup asks any table server for the cells of a backup in a range. They come
	// in order, in BackupChunks, and are the same each time.
	ReadBackup = rpc.Stream[ReadBackupRequest]("read-backup")
)

// BackupReadBytes is about where an answer to ReadBackup ends, unless one row is longer. A
// caller can take that much without a pause, which a busy server would not wait out.
const BackupReadBytes = 16 << 20

// BackupChunk is a piece of that answer.
type BackupChunk struct {
	Block []byte `cbor:",omitempty"` // Encoded.
	Next  []byte `cbor:",omitempty"` // In the last chunk, the key to go on from, if any.
}

// ReadBackupRequest has the ID of the backup's table, since a name can be used again.
type ReadBackupRequest struct {
	Name  string
	ID    ids.Table
	Range keys.Range
}

// BackupName names a backup.
type BackupName struct {
	late.Carrier
	Name string
	ID   ids.Table `cbor:",omitempty"` // As in TableName.
}

// CreateBackupRequest makes a backup of Table or, if CopyOf is set, of that backup.
type CreateBackupRequest struct {
	late.Carrier
	Name, Table, CopyOf string
	Expires             int64 // As in schema.Backup.
	// SourceInstance must show the source. The backup belongs to Instance or, if that is empty, to the source's.
	Instance, SourceInstance schema.Instance `cbor:",omitempty"`
}

// ExpireBackupRequest says when a backup is to be deleted.
type ExpireBackupRequest struct {
	late.Carrier
	Name    string
	ID      ids.Table `cbor:",omitempty"` // As in TableName.
	Version uint64    `cbor:",omitempty"` // As in AlterTableRequest.
	Expires int64     // As in schema.Backup.
}

// RestoreTableRequest makes a new table out of a backup.
type RestoreTableRequest struct {
	late.Carrier
	Name, Backup string
	// SourceInstance must show the backup. The table belongs to Instance.
	Instance, SourceInstance schema.Instance `cbor:",omitempty"`
	// KeepRules lets the cells go on expiring. Otherwise the families have no rules,
	// and the table shows all that the backup holds, however old that now is.
	KeepRules bool
	Protected bool
	// Changes are made before the table has any tablet.
	Changes []schema.Change `cbor:",omitempty"`
	// Offsets, unless it is nil, stands for the backup's.
	Offsets *schema.Offsets `cbor:",omitempty"`
}
