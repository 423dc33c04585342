package admission

import (
	"strings"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/wire"
)

// checkInstance refuses a request that names another cluster, which may have had this address before.
func (s *Server) checkInstance(request any) error {
	for _, name := range namesIn(request) {
		_, rest, _ := strings.Cut(name, "/instances/")
		instance, _, _ := strings.Cut(rest, "/")
		if s.Host == nil || !wire.NamesACluster(instance) {
			continue
		}
		own, err := s.Host.Instance()
		if err != nil {
			return err
		} else if instance != own {
			// Not NotFound, which a caller would take to be about its table.
			return errs.New(errs.Precondition, "instance %s is another cluster than the one at this address: check the address", instance)
		}
	}
	return nil
}

// namesIn returns the full names of what a request is about. Some are empty.
func namesIn(request any) [2]string {
	switch r := request.(type) {
	case interface{ GetTableName() string }:
		return [2]string{r.GetTableName()}
	case *adminpb.UpdateTableRequest:
		return [2]string{r.GetTable().GetName()}
	case *adminpb.UpdateBackupRequest:
		return [2]string{r.GetBackup().GetName()}
	case *adminpb.CreateBackupRequest:
		return [2]string{r.Parent, r.GetBackup().GetSourceTable()}
	case *adminpb.CopyBackupRequest:
		return [2]string{r.Parent, r.SourceBackup}
	case *adminpb.RestoreTableRequest:
		return [2]string{r.Parent, r.GetBackup()}
	case interface{ GetParent() string }:
		return [2]string{r.GetParent()}
	case interface{ GetName() string }:
		return [2]string{r.GetName()}
	}
	return [2]string{}
}
