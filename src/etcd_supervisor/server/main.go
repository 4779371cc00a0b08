// Command etcd is etcd's own server, at the release that go.mod pins and with the patch beside it.
// It takes etcd's options, and adds two things: it upgrades a folder that an earlier release wrote
// (upgrade.go), and it tells whether its database is a copy of another member's (origin.go).
package main

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/pkg/v3/flags"
	"go.etcd.io/etcd/pkg/v3/osutil"
	"go.etcd.io/etcd/server/v3/embed"
)

func main() {
	if err := serve(parseOptions()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	osutil.Exit(0)
}

func parseOptions() *embed.Config {
	config := embed.NewConfig()
	options := flag.NewFlagSet("etcd", flag.ExitOnError)
	config.AddFlags(options)
	options.StringVar(&config.ClusterState, "initial-cluster-state", embed.ClusterStateFlagNew, "new or existing")
	wantsVersion := options.Bool("version", false, "Print the version and exit.")
	_ = options.Parse(os.Args[1:]) // It exits on an error.
	if *wantsVersion {
		fmt.Println("etcd Version:", version.Version)
		os.Exit(0)
	}
	config.ListenPeerUrls = flags.UniqueURLsFromFlag(options, "listen-peer-urls")
	config.AdvertisePeerUrls = flags.UniqueURLsFromFlag(options, "initial-advertise-peer-urls")
	config.ListenClientUrls = flags.UniqueURLsFromFlag(options, "listen-client-urls")
	config.AdvertiseClientUrls = flags.UniqueURLsFromFlag(options, "advertise-client-urls")
	config.WarningUnaryRequestDuration = embed.DefaultWarningUnaryRequestDuration
	return config
}

func serve(config *embed.Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	config.SetupGlobalLoggers()
	if err := upgradeFolder(filepath.Join(config.Dir, "member")); err != nil {
		return fmt.Errorf("cannot open or upgrade %s, which is left as it was: %w", config.Dir, err)
	}
	origins := newOriginPage()
	config.UserHandlers = map[string]http.Handler{originPath: origins}
	member, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	origins.attach(member.Server)
	select {
	case <-member.Server.ReadyNotify():
	case <-member.Server.StopNotify():
	}
	// Until now a signal has ended it at once, since it has had no lead to hand over.
	osutil.RegisterInterruptHandler(member.Close)
	osutil.HandleInterrupts(config.GetLogger())
	select {
	case err := <-member.Err():
		return err
	case <-member.Server.StopNotify():
		return nil
	}
}
