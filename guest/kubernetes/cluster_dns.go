// The cluster's DNS server, in place of CoreDNS, which Debian does not have.
//
// It serves the A records of the Kubernetes DNS specification, over UDP and TCP:
//
//	SERVICE.NAMESPACE.svc.cluster.local       the cluster IP, or a headless Service's ready pods
//	HOST.SERVICE.NAMESPACE.svc.cluster.local  the ready pod with that host name
//
// No other name exists, since a cluster has no route out. It is in Go, and is compiled inside
// Kubernetes's tree, to use the libraries there.
package main

import (
	"log"
	"net"
	"strings"

	"github.com/miekg/dns"
	core "k8s.io/api/core/v1"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	listers "k8s.io/client-go/listers/core/v1"
	"k8s.io/client-go/rest"
)

const (
	zone       = ".svc.cluster.local."
	ttlSeconds = 5
)

type server struct {
	services  listers.ServiceLister
	endpoints listers.EndpointsLister
}

func (s server) addressesOf(name string) []string {
	relative, inZone := strings.CutSuffix(strings.ToLower(name), zone)
	labels := strings.Split(relative, ".")
	switch {
	case inZone && len(labels) == 2:
		return s.serviceAddresses(labels[1], labels[0])
	case inZone && len(labels) == 3:
		return s.podAddresses(labels[2], labels[1], labels[0])
	}
	return nil
}

func (s server) serviceAddresses(namespace, name string) []string {
	service, err := s.services.Services(namespace).Get(name)
	if err != nil || service.Spec.ClusterIP == "" {
		return nil
	}
	if service.Spec.ClusterIP == core.ClusterIPNone {
		return s.podAddresses(namespace, name, "")
	}
	return []string{service.Spec.ClusterIP}
}

// An empty host selects every ready pod of the Service.
func (s server) podAddresses(namespace, service, host string) (addresses []string) {
	endpoints, err := s.endpoints.Endpoints(namespace).Get(service)
	if err != nil {
		return nil
	}
	for _, subset := range endpoints.Subsets {
		for _, address := range subset.Addresses {
			if host == "" || host == address.Hostname {
				addresses = append(addresses, address.IP)
			}
		}
	}
	return addresses
}

func (s server) ServeDNS(writer dns.ResponseWriter, request *dns.Msg) {
	if len(request.Question) != 1 {
		writer.WriteMsg(new(dns.Msg).SetRcodeFormatError(request))
		return
	}
	question := request.Question[0]
	reply := new(dns.Msg).SetReply(request)
	reply.Authoritative, reply.RecursionAvailable, reply.Compress = true, true, true
	addresses := s.addressesOf(question.Name)
	if len(addresses) == 0 {
		reply.Rcode = dns.RcodeNameError
	} else if question.Qtype == dns.TypeA {
		header := dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: ttlSeconds}
		for _, address := range addresses {
			reply.Answer = append(reply.Answer, &dns.A{Hdr: header, A: net.ParseIP(address)})
		}
	}
	writer.WriteMsg(reply)
}

func main() {
	config, err := rest.InClusterConfig()
	if err != nil {
		log.Fatal(err)
	}
	factory := informers.NewSharedInformerFactory(kubernetes.NewForConfigOrDie(config), 0)
	handler := server{factory.Core().V1().Services().Lister(), factory.Core().V1().Endpoints().Lister()}
	factory.Start(nil)
	factory.WaitForCacheSync(nil)
	go func() { log.Fatal(dns.ListenAndServe(":53", "tcp", handler)) }()
	log.Fatal(dns.ListenAndServe(":53", "udp", handler))
}
