package api

import (
	"golang.org/x/oauth2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/credentials/oauth"

	"github.com/terntables/tern"
)

// DialGateway is grpc.NewClient for a server's Bigtable address.
func DialGateway(addr string, c tern.Credentials, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if c.TLS != nil {
		transport = credentials.NewTLS(c.TLS)
	}
	if c.TLS != nil && c.Token != "" {
		token := oauth.TokenSource{TokenSource: oauth2.StaticTokenSource(&oauth2.Token{AccessToken: c.Token})}
		options = append(options, grpc.WithPerRPCCredentials(token))
	}
	return grpc.NewClient("passthrough:///"+addr, append(options, grpc.WithTransportCredentials(transport), grpc.WithNoProxy())...)
}
