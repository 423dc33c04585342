package bigtable

import (
	"cmp"
	"context"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

func completed(start *timestamppb.Timestamp) *adminpb.OperationProgress {
	return &adminpb.OperationProgress{ProgressPercent: 100, StartTime: start, EndTime: timestamppb.Now()}
}

// now returns the cluster time, if the gateway is a server's.
func (s *adminServer) now() (time.Time, error) {
	if host, ok := s.host.(interface{ Now() (time.Time, error) }); ok {
		return host.Now()
	}
	return time.Now(), nil
}

func (s *adminServer) CreateBackup(ctx context.Context, req *adminpb.CreateBackupRequest) (*longrunningpb.Operation, error) {
	now, err := s.now()
	if err != nil {
		return nil, err
	}
	cluster, create, err := translate.ToCreateBackup(req, now)
	if err != nil {
		return nil, err
	}
	made, err := s.client.CreateBackup(ctx, create)
	if err != nil {
		return nil, err
	}
	b := translate.FromBackup(cluster, made)
	return done(b.Name, b, &adminpb.CreateBackupMetadata{Name: b.Name, SourceTable: b.SourceTable, StartTime: b.StartTime, EndTime: b.EndTime})
}

func (s *adminServer) CopyBackup(ctx context.Context, req *adminpb.CopyBackupRequest) (*longrunningpb.Operation, error) {
	start := timestamppb.Now()
	cluster, create, source, err := translate.ToCopyBackup(req, start.AsTime())
	if err != nil {
		return nil, err
	}
	made, err := s.client.CreateBackup(ctx, create)
	if err != nil {
		return nil, err
	}
	b := translate.FromBackup(cluster, made)
	b.SourceBackup = source
	info := &adminpb.BackupInfo{Backup: b.SourceBackup, StartTime: b.StartTime, EndTime: b.EndTime, SourceTable: b.SourceTable}
	return done(b.Name, b, &adminpb.CopyBackupMetadata{Name: b.Name, SourceBackupInfo: info, Progress: completed(start)})
}

func (s *adminServer) GetBackup(ctx context.Context, req *adminpb.GetBackupRequest) (*adminpb.Backup, error) {
	cluster, id, err := translate.ParseBackupPath(req.Name)
	if err != nil {
		return nil, err
	}
	b, err := inInstance(s.client, cluster.Instance).Backup(ctx, id)
	if err != nil {
		return nil, err
	}
	return translate.FromBackup(cluster, b), nil
}

func (s *adminServer) ListBackups(ctx context.Context, req *adminpb.ListBackupsRequest) (*adminpb.ListBackupsResponse, error) {
	cluster, clusterErr := translate.ParseClusterPath(req.Parent)
	list, err := translate.ToListing(req)
	if err := cmp.Or(clusterErr, err); err != nil {
		return nil, err
	}
	all, err := inInstance(s.client, cluster.Instance).ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	backups := make([]*adminpb.Backup, len(all))
	for i := range all {
		backups[i] = translate.FromBackup(cluster, &all[i])
	}
	return list.Page(backups)
}

func (s *adminServer) UpdateBackup(ctx context.Context, req *adminpb.UpdateBackupRequest) (*adminpb.Backup, error) {
	cluster, id, err := translate.ParseBackupPath(req.Backup.GetName())
	if err := cmp.Or(err, translate.CheckMask(req.Backup, req.UpdateMask.GetPaths(), "expire_time")); err != nil {
		return nil, err
	}
	ctx, c, cancel := s.changing(ctx, cluster.Instance)
	defer cancel()
	b, err := c.Backup(ctx, id)
	if err != nil {
		return nil, err
	}
	now, err := s.now()
	if err != nil {
		return nil, err
	}
	expires, err := translate.ToNewExpiry(b, req.Backup.ExpireTime, now)
	if err == nil {
		b, err = c.ExpireBackup(ctx, id, expires)
	}
	if err != nil {
		return nil, err
	}
	return translate.FromBackup(cluster, b), nil
}

func (s *adminServer) DeleteBackup(ctx context.Context, req *adminpb.DeleteBackupRequest) (*emptypb.Empty, error) {
	cluster, id, err := translate.ParseBackupPath(req.Name)
	if err != nil {
		return nil, err
	}
	ctx, c, cancel := s.changing(ctx, cluster.Instance)
	defer cancel()
	return &emptypb.Empty{}, c.DeleteBackup(ctx, id)
}

func (s *adminServer) RestoreTable(ctx context.Context, req *adminpb.RestoreTableRequest) (*longrunningpb.Operation, error) {
	start := timestamppb.Now()
	cluster, restore, err := translate.ToRestoreTable(req)
	if err != nil {
		return nil, err
	}
	made, err := s.client.RestoreTable(ctx, restore)
	if err != nil {
		return nil, err
	}
	t := translate.FromTable(restore.Instance, made, adminpb.Table_SCHEMA_VIEW)
	return done(t.Name, t, &adminpb.RestoreTableMetadata{
		Name: t.Name, SourceType: adminpb.RestoreSourceType_BACKUP, Progress: completed(start),
		SourceInfo: &adminpb.RestoreTableMetadata_BackupInfo{BackupInfo: translate.InfoOf(translate.FromBackup(cluster, made.Backup))},
	})
}
